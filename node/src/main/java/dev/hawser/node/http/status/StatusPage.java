package dev.hawser.node.http.status;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Finding;
import dev.hawser.admin.ShardStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The cluster's status as one page with no script and nothing to fetch. Its length hardly grows with the cluster. */
public final class StatusPage {
    private static final String STYLE = style();
    /** Allows the page's own style sheet, by its hash, and nothing else. */
    public static final String CONTENT_SECURITY_POLICY = "default-src 'none'; style-src 'sha256-" + sha256(STYLE)
            + "'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
    private static final int REFRESH_SECONDS = 15;
    private static final int MOST_NODES = 12;

    private final Html html = new Html();
    private final ClusterStatus status;
    private final List<NodeRow> nodes;
    private final List<Finding> findings;
    private final String cluster;
    private final Instant time;

    public StatusPage(ClusterStatus status, String cluster, Instant time) {
        this.status = status;
        this.cluster = cluster.substring(0, Math.min(12, cluster.length()));
        this.time = time.truncatedTo(ChronoUnit.SECONDS);
        nodes = NodeRow.of(status);
        findings = status.findings();
    }

    public String overview() {
        begin(true);
        findings();
        zones();
        html.open("div", "class", "columns");
        new TrafficPanels(html, status.reports().values()).writeAll();
        new Panels(html, status, nodes).writeAll();
        return html.close("div").close("body").close("html").toString();
    }

    public String allNodes() {
        begin(false);
        html.section("All nodes").open("p").element("a", "Back to the overview", "href", "status").close("p")
                .table(NodeRow.HEADS, nodes.stream().map(NodeRow::cells).toList(), nodes.size(), "node-");
        return html.close("section").close("body").close("html").toString();
    }

    private void begin(boolean refreshes) {
        Finding.Level worst = findings.isEmpty() ? Finding.Level.NOTE : findings.getFirst().level();
        String verdict = switch (worst) {
            case DOWN -> "Some shards are down";
            case WARNING -> "Needs attention";
            case NOTE -> "Healthy";
        };
        html.trusted("<!doctype html>").open("html", "lang", "en").open("head").open("meta", "charset", "utf-8")
                .open("meta", "name", "viewport", "content", "width=device-width, initial-scale=1");
        if (refreshes) {
            html.open("meta", "http-equiv", "refresh", "content", String.valueOf(REFRESH_SECONDS));
        }
        html.element("title", verdict + " · Hawser " + cluster).open("style").trusted(STYLE).close("style")
                .close("head").open("body").open("h1").text("Hawser: ")
                .element("span", verdict, "class", worst == Finding.Level.NOTE ? "good" : style(worst)).close("h1");
        long serving = status.shards().stream().filter(ShardStatus::serving).count();
        html.element("p", part(nodes.stream().filter(NodeRow::up).count(), nodes.size()) + " nodes up · "
                + part(serving, status.shards().size()) + " shards taking writes · tenants: "
                + Html.number(status.directory().tenants()));
        html.note("Cluster " + cluster + " · directory version " + Html.number(status.directory().version()) + " · "
                + time);
    }

    private void findings() {
        if (findings.isEmpty()) {
            return;
        }
        html.section("Findings").open("ul", "class", "findings");
        for (Finding finding : findings) {
            html.open("li")
                    .element("b", finding.level().name().toLowerCase(Locale.ROOT), "class", style(finding.level()))
                    .open("span").prose(finding.what()).text(" ").prose(finding.advice()).close("span").close("li");
        }
        html.close("ul").close("section");
    }

    private void zones() {
        html.section("Nodes by zone").open("div", "class", "zones");
        nodes.stream().collect(Collectors.groupingBy(NodeRow::zone, TreeMap::new, Collectors.toList()))
                .forEach(this::zone);
        html.close("div").open("p", "class", "faint").element("span", "up", "class", "node up").text(" ")
                .element("span", "catching up or draining", "class", "node changing").text(" ")
                .element("span", "no answer", "class", "node down").text(" · ")
                .element("a", "All nodes in detail", "href", "status?view=nodes").close("p");
        if (nodes.size() <= MOST_NODES) {
            html.table(NodeRow.HEADS, nodes.stream().map(NodeRow::cells).toList(), MOST_NODES);
        }
        html.close("section");
    }

    private void zone(String name, List<NodeRow> members) {
        html.open("div").open("h3").element("bdi", name).element("span",
                " · " + part(members.stream().filter(NodeRow::up).count(), members.size()) + " up · leads "
                        + Html.number(members.stream().mapToInt(NodeRow::leads).sum()),
                "class", "faint").close("h3").open("div", "class", "nodes");
        for (NodeRow node : members) {
            html.element("a", String.valueOf(node.id()), "class", "node " + node.style(), "href",
                    "status?view=nodes#node-" + node.id(), "title", node.stateInWords());
        }
        html.close("div").close("div");
    }

    private static String part(long some, long all) {
        return Html.number(some) + " of " + Html.number(all);
    }

    private static String style(Finding.Level level) {
        return switch (level) {
            case DOWN -> "bad";
            case WARNING -> "warn";
            case NOTE -> "faint";
        };
    }

    private static String style() {
        try (InputStream css = Objects.requireNonNull(StatusPage.class.getResourceAsStream("status.css"))) {
            // A browser hashes the text after turning CRLF, which a checkout may have added, into LF.
            return new String(css.readAllBytes(), StandardCharsets.UTF_8).replace("\r", "");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String sha256(String text) {
        try {
            return Base64.getEncoder()
                    .encodeToString(MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
