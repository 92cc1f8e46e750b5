package dev.hawser.lab.bench.features;

import dev.hawser.api.Event;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.Events;
import dev.hawser.client.HawserClient;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Events that were acknowledged, against which a delivery is checked. */
record Written(List<StoredEvent> events) {
    /** That of one event in a hundred, from the first. */
    static final String RARE_TYPE = "Disputed";
    private static final int APPENDS_AT_ONCE = 512;
    private static final int BYTES_AT_ONCE = 1 << 20;
    private static final int DISTINCT_PAYLOADS = 1009;

    static Written of(String tenant, String stream, long version, Event event) {
        return new Written(List.of(new StoredEvent(tenant, stream, version, 0, 0, event)));
    }

    /** Appends events one to an entry, which is the slower case for readers, dealing them over the streams. */
    static Written fill(HawserClient client, String tenant, int streams, int count, int bytes) {
        List<byte[]> payloads = Stream.generate(() -> invoice(bytes).data()).limit(Math.min(count, DISTINCT_PAYLOADS))
                .toList();
        List<CompletableFuture<StoredEvent>> appends = new ArrayList<>();
        int atOnce = Math.clamp(BYTES_AT_ONCE / bytes, 1, APPENDS_AT_ONCE);
        for (int i = 0; i < count; i++) {
            if (i >= atOnce) {
                appends.get(i - atOnce).join();
            }
            String stream = stream(i % streams);
            Event event = new Event(Events.newId(), i % 100 == 0 ? RARE_TYPE : "Invoiced",
                    payloads.get(i % payloads.size()), true);
            appends.add(client.appendAsync(tenant, stream, List.of(event))
                    .thenApply(done -> new StoredEvent(tenant, stream, done.version(), 0, 0, event)));
        }
        return new Written(appends.stream().map(CompletableFuture::join)
                .sorted(Comparator.comparingLong(StoredEvent::version)).toList());
    }

    static String stream(int number) {
        return "account-" + number;
    }

    /** JSON of exactly this size, with a field for every 16 bytes or so. It costs more to serve than bytes do. */
    static Event invoice(int bytes) {
        RandomGenerator random = new SplittableRandom();
        StringBuilder json = new StringBuilder("{\"lines\":[");
        while (json.length() < bytes - 80) {
            json.append("{\"sku\":\"").append(Long.toHexString(random.nextLong())).append("\",\"units\":")
                    .append(random.nextInt(100)).append(",\"cents\":").append(random.nextInt(100_000)).append("},");
        }
        json.append("{}],\"note\":\"");
        return Events.json("Invoiced", json.repeat('.', bytes - json.length() - 2).append("\"}").toString());
    }

    String tenant() {
        return events.getFirst().tenant();
    }

    long bytes() {
        return StoredEvent.dataBytes(events);
    }

    Written only(int position) {
        return new Written(List.of(events.get(position)));
    }

    Written and(Written other) {
        return new Written(Stream.concat(events.stream(), other.events.stream()).toList());
    }

    /** Whether exactly these events came, byte for byte, and each stream's in order. */
    boolean matches(List<StoredEvent> delivered) {
        return byStream(events).equals(byStream(delivered));
    }

    private static Map<List<String>, List<List<?>>> byStream(List<StoredEvent> all) {
        return all.stream().collect(Collectors.groupingBy(stored -> List.of(stored.tenant(), stored.stream()),
                Collectors.mapping(stored -> List.of(stored.version(), stored.event()), Collectors.toList())));
    }
}
