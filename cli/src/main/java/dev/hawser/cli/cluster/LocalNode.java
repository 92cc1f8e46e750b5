package dev.hawser.cli.cluster;

import dev.hawser.node.config.NodeConfig;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** One node of a local cluster, with the addresses that it listens on. */
public record LocalNode(int id, String peer, String client, String http, Path data, Path pidFile, Path config) {
    static LocalNode of(NodeConfig node) {
        return new LocalNode(node.node(), node.listenPeer(), node.listenClient(), "https://" + node.listenHttp(),
                node.data(), node.pidFile(), node.file());
    }

    /** What its process prints. Nodes that share a process share the log of the first. */
    public Path log() {
        return config.resolveSibling("node.log");
    }

    Map<String, Object> json() {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("id", id);
        fields.put("peer", peer);
        fields.put("client", client);
        fields.put("http", http);
        fields.put("data", data.toString());
        fields.put("pid_file", pidFile.toString());
        fields.put("config", config.toString());
        return fields;
    }
}
