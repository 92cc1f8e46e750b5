package dev.hawser.cli.cluster;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.admin.Names;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Json;
import dev.hawser.client.files.PrivateFiles;
import dev.hawser.node.config.Bundle;
import dev.hawser.node.config.NodeConfig;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The nodes whose bundles are in a local cluster's folder, and which of them share a process. Thread-safe. */
final class ClusterFolder {
    private static final String INDEX = "cluster.json";

    final Path dir;
    private volatile List<LocalNode> nodes = List.of();
    private volatile int nodesPerProcess;

    ClusterFolder(Path dir, int nodesPerProcess) throws IOException {
        this.dir = dir.toAbsolutePath().normalize();
        this.nodesPerProcess = nodesPerProcess;
        rescan();
    }

    static boolean existsIn(Path dir) {
        return Files.exists(dir.resolve(INDEX));
    }

    static ClusterFolder open(Path dir) throws IOException {
        Path index = dir.resolve(INDEX);
        if (!existsIn(dir)) {
            throw CliException.failed(dir + " holds no local cluster; 'hawser cluster up --dir " + dir + "' makes one");
        }
        try {
            JsonNode saved = Json.MAPPER.readTree(index.toFile());
            return new ClusterFolder(dir, Math.max(1, saved.path("nodes_per_process").asInt(1)));
        } catch (JsonProcessingException e) {
            throw CliException.failed(index + " is damaged (" + e.getOriginalMessage()
                    + "); replace its content with {} to have it written anew");
        }
    }

    synchronized void rescan() throws IOException {
        List<LocalNode> found = new ArrayList<>();
        try (DirectoryStream<Path> folders = Files.newDirectoryStream(dir, "node-*")) {
            for (Path folder : folders) {
                Path config = new Bundle(folder).config();
                if (String.valueOf(folder.getFileName()).matches("node-[0-9]+") && Files.exists(config)) {
                    found.add(LocalNode.of(NodeConfig.load(config)));
                }
            }
        }
        if (found.isEmpty()) {
            throw CliException.failed(dir + " holds no node's folder");
        }
        nodes = found.stream().sorted(Comparator.comparingInt(LocalNode::id)).toList();
        String text = Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(index()) + "\n";
        if (!existsIn(dir) || !Files.readString(dir.resolve(INDEX)).equals(text)) {
            PrivateFiles.replace(dir.resolve(INDEX), text);
        }
    }

    /** The content of {@code cluster.json}. */
    Map<String, Object> index() {
        return new TreeMap<>(
                Map.of("nodes", nodes.stream().map(LocalNode::json).toList(), "nodes_per_process", nodesPerProcess));
    }

    void setNodesPerProcess(int count) throws IOException {
        nodesPerProcess = count;
        rescan();
    }

    int nodesPerProcess() {
        return nodesPerProcess;
    }

    List<LocalNode> nodes() {
        return nodes;
    }

    LocalNode node(int id) {
        return nodes.stream().filter(node -> node.id() == id).findFirst().orElseThrow(() -> CliException
                .failed("there is no node " + id + " in " + dir + "; it has "
                        + Names.nodes(nodes.stream().map(LocalNode::id).toList())));
    }

    /** The nodes that stop when these do. */
    Set<Integer> withProcessMates(Collection<Integer> ids) {
        Set<Integer> groups = ids.stream().map(id -> groupOf(node(id))).collect(Collectors.toSet());
        return nodes.stream().filter(node -> groups.contains(groupOf(node))).map(LocalNode::id)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    int groupOf(LocalNode node) {
        return (node.id() - 1) / nodesPerProcess;
    }
}
