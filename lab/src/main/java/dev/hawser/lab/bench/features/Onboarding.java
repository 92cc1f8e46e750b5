package dev.hawser.lab.bench.features;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.admin.Names;
import dev.hawser.admin.Provisioning;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StreamHead;
import dev.hawser.cli.support.Json;
import dev.hawser.client.Events;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Importer;
import dev.hawser.client.StreamList;
import dev.hawser.lab.bench.features.Timings.Row;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What brings a tenant in: a provisioner creates it, its events are imported, its streams are listed, and it is frozen. */
final class Onboarding {
    private static final int FEW = 10;
    private static final int SOME_STREAMS = 1000;
    private static final int BODY_BYTES = 2 << 20;

    private interface Creation {
        /** Returns the new tenant's key. */
        String create(String tenant) throws IOException, InterruptedException;
    }

    private interface Freezing {
        void freeze(String tenant) throws IOException, InterruptedException;
    }

    private final HawserClient client;
    private final HttpUser http;
    private final CommandUser command;
    private final Timings timings;
    private final Path scratch;

    Onboarding(HawserClient client, HttpUser http, CommandUser command, Timings timings, Path scratch) {
        this.client = client;
        this.http = http;
        this.command = command;
        this.timings = timings;
        this.scratch = scratch;
    }

    /** A large tenant has {@code many} events, each of {@code bytes}. */
    void timeAll(int many, int bytes, int shards) throws IOException, InterruptedException {
        Path profile = scratch.resolve("provisioner.profile");
        String key = field(command.run("credential create --provisioner --out", profile), "key");
        Provisioning java = Provisioning.of(client.withKey(key));
        HttpUser web = new HttpUser(http.sockets(), http.address(), key);
        CommandUser shell = new CommandUser(command.launcher(), profile, command.output());
        provision("Java", tenant -> java.createTenant(tenant).key(), java::freeze);
        provision(web.name(), tenant -> field(web.send("POST", "/v1/tenants", "{\"name\":\"" + tenant + "\"}"), "key"),
                tenant -> web.send("POST", "/v1/tenants/" + tenant + "/freeze", ""));
        provision(shell.name(), tenant -> field(shell.run("tenant create " + tenant), "key"),
                tenant -> shell.run("tenant freeze " + tenant));
        importAndList(java, FEW, bytes, FEW, 1);
        importAndList(java, many, bytes, Math.min(SOME_STREAMS, many / 2 + 1), shards);
        importAndList(java, many, bytes, 1, 1);
        importAndList(java, many, bytes, many, 1);
        importAndList(java, many, bytes, many, shards);
    }

    private void provision(String via, Creation creation, Freezing freezing) throws IOException, InterruptedException {
        timings.time(new Row("Create a tenant", "as a provisioner", 0), via, () -> {
            String tenant = newName();
            String key = creation.create(tenant);
            return () -> client.send(append(key, tenant)).join() instanceof Reply.Appended;
        });
        String tenant = newName();
        String key = creation.create(tenant);
        timings.time(new Row("Freeze a tenant", "as a provisioner", 0), via, () -> {
            freezing.freeze(tenant);
            return () -> client.send(append(key, tenant)).join() instanceof Reply.Failure refusal
                    && refusal.code() == ErrorCode.FROZEN;
        });
    }

    /** Deals the events over the streams. One event to each stream, and all to one, are the slow cases. */
    private void importAndList(Provisioning provisioning, int events, int bytes, int streams, int width)
            throws IOException, InterruptedException {
        String shape = "%s on %s".formatted(streams == 1 ? "1 stream" : "%,d streams".formatted(streams),
                Names.count(width, "shard"));
        Row importing = new Row("Import", "%,d events to %s".formatted(events, shape), 0);
        Row listing = new Row("List streams", shape, 0);
        boolean lists = streams == events && timings.wants(listing);
        if (!timings.wants(importing) && !lists) {
            return;
        }
        List<String> names = IntStream.range(0, streams).mapToObj(Written::stream).toList();
        byte[] data = Written.invoice(bytes).data();
        List<String> tenants = Stream.generate(Onboarding::newName).limit(3).toList();
        provisioning.createTenants(tenants.stream().map(name -> new Provisioning.TenantSpec(name, width, 0)).toList());
        Timings.Use load = () -> {
            Importer importer = new Importer(client, Duration.ofMinutes(1));
            for (int i = 0; i < events; i++) {
                importer.add(i, tenants.get(0), names.get(i % streams), new Event(String.valueOf(i), "", data, true));
            }
            importer.finish();
            return () -> importer.written() + importer.skipped() == events && holds(tenants.get(0), events);
        };
        if (timings.wants(importing)) {
            timings.timeOnce(importing, "Java", load);
            List<byte[]> bodies = bodies(tenants.get(1), names, events, data);
            timings.timeOnce(importing, http.name(), () -> {
                for (byte[] body : bodies) {
                    http.send("POST", "/v1/import", body);
                }
                return () -> holds(tenants.get(1), events);
            });
            bodies.clear();
            Path file = scratch.resolve("events.jsonl");
            try (OutputStream out = Files.newOutputStream(file)) {
                for (byte[] body : bodies(tenants.get(2), names, events, data)) {
                    out.write(body);
                }
            }
            timings.timeOnce(importing, command.name(), () -> {
                byte[] printed = command.run("import", file);
                return () -> field(printed, "events").equals(String.valueOf(events)) && holds(tenants.get(2), events);
            });
        } else {
            load.run();
        }
        if (lists) {
            list(listing, tenants.get(0), names.stream().sorted().toList());
        }
    }

    /** JSON Lines, in parts that each fit a request. */
    private static List<byte[]> bodies(String tenant, List<String> streams, int events, byte[] data) {
        List<byte[]> bodies = new ArrayList<>();
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        String text = new String(data, StandardCharsets.UTF_8);
        for (int i = 0; i < events; i++) {
            byte[] line = ("{\"tenant\":\"" + tenant + "\",\"stream\":\"" + streams.get(i % streams.size())
                    + "\",\"id\":" + i + ",\"data\":" + text + "}\n").getBytes(StandardCharsets.UTF_8);
            if (body.size() + line.length > BODY_BYTES) {
                bodies.add(body.toByteArray());
                body.reset();
            }
            body.writeBytes(line);
        }
        bodies.add(body.toByteArray());
        return bodies;
    }

    private boolean holds(String tenant, int events) {
        return heads(tenant).stream().mapToLong(StreamHead::version).sum() == events;
    }

    private List<StreamHead> heads(String tenant) {
        List<StreamHead> heads = new ArrayList<>();
        for (String after = ""; after != null;) {
            StreamList page = client.streams(tenant, "", after, Limits.PAGE_EVENTS);
            heads.addAll(page.streams());
            after = page.next();
        }
        return heads;
    }

    private void list(Row row, String tenant, List<String> expected) throws IOException, InterruptedException {
        timings.time(row, "Java", () -> {
            List<StreamHead> heads = heads(tenant);
            return () -> heads.stream().map(StreamHead::name).toList().equals(expected);
        });
        timings.time(row, http.name(), () -> {
            List<String> names = new ArrayList<>();
            for (String after = ""; after != null;) {
                JsonNode page = Json.MAPPER.readTree(
                        http.get("/v1/tenants/" + tenant + "/streams?limit=" + Limits.PAGE_EVENTS + "&after=" + after));
                names.addAll(page.findValuesAsText("name"));
                after = page.required("next").textValue();
            }
            return () -> names.equals(expected);
        });
        timings.time(row, command.name(), () -> {
            byte[] printed = command.run("stream list " + tenant);
            return () -> Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(printed).readAll().stream()
                    .map(line -> line.path("name").asText()).toList().equals(expected);
        });
    }

    private static Request append(String key, String tenant) {
        return new Request.Append(key, tenant, "s", Request.Append.ANY_VERSION, List.of(Events.json("", "1")));
    }

    private static String newName() {
        return "features-" + Events.newId();
    }

    private static String field(byte[] json, String name) throws IOException {
        return Json.MAPPER.readTree(json).required(name).asText();
    }
}
