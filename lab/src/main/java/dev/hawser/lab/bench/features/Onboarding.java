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
import java.io.IOException;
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
    private static final int EVENT_BYTES = 200;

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

    /** A large tenant has {@code many} streams. */
    void timeAll(int many, int shards) throws IOException, InterruptedException {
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
        importAndList(java, FEW, 1);
        importAndList(java, many, 1);
        importAndList(java, many, shards);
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

    /** Each stream has one event, which is the slower case for an import. */
    private void importAndList(Provisioning provisioning, int streams, int width)
            throws IOException, InterruptedException {
        String size = "%,d streams on %s".formatted(streams, Names.count(width, "shard"));
        if (Stream.of("Import", "List streams").noneMatch(feature -> timings.wants(new Row(feature, size, 0)))) {
            return;
        }
        List<String> names = IntStream.range(0, streams).mapToObj(Written::stream).toList();
        String data = Written.invoice(EVENT_BYTES).text();
        String imported = newName();
        String tenant = newName();
        provisioning.createTenants(
                Stream.of(imported, tenant).map(name -> new Provisioning.TenantSpec(name, width, 0)).toList());
        Path file = Files.write(scratch.resolve("events.jsonl"), names.stream()
                .map(name -> "{\"tenant\":\"%s\",\"stream\":\"%s\",\"id\":1,\"data\":%s}".formatted(imported, name,
                        data))
                .toList());
        Timings.Use load = () -> {
            Importer importer = new Importer(client, Duration.ofMinutes(1));
            for (int i = 0; i < streams; i++) {
                importer.add(i, tenant, names.get(i), Event.json("1", "", data));
            }
            importer.finish();
            return () -> importer.written() + importer.skipped() == streams;
        };
        if (timings.wants(new Row("Import", size, 0))) {
            timings.timeOnce(new Row("Import", size, 0), "Java", load);
        } else {
            load.run();
        }
        timings.timeOnce(new Row("Import", size, 0), command.name(), () -> {
            byte[] printed = command.run("import", file);
            return () -> field(printed, "events").equals(String.valueOf(streams));
        });
        list(new Row("List streams", size, 0), tenant, names.stream().sorted().toList());
    }

    private void list(Row row, String tenant, List<String> expected) throws IOException, InterruptedException {
        timings.time(row, "Java", () -> {
            List<StreamHead> heads = new ArrayList<>();
            for (String after = ""; after != null;) {
                StreamList page = client.streams(tenant, "", after, Limits.PAGE_EVENTS);
                heads.addAll(page.streams());
                after = page.next();
            }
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
