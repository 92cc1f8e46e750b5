package dev.hawser.peer.gate;

/** Who is at the other end of a link, as its certificate says. */
public record Peer(int node, long keyRank) {}
