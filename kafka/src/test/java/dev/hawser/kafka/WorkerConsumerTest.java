package dev.hawser.kafka;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.connect.runtime.WorkerSinkTaskContext;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerConsumerTest {
    @ParameterizedTest
    @ValueSource(strings = {"classic", "consumer"})
    void aWorkersSettingsThatSkipRecordsAreRefused(String protocol) {
        for (String reset : new String[]{"earliest", "none"}) {
            assertDoesNotThrow(() -> open(protocol, "auto.offset.reset", reset));
        }
        for (String unsafe : new String[]{"auto.offset.reset=latest", "auto.offset.reset=by_duration:PT1H",
                "enable.auto.commit=true"}) {
            String[] setting = unsafe.split("=", 2);
            String said = assertThrows(ConfigException.class, () -> open(protocol, setting[0], setting[1]))
                    .getMessage();
            assertTrue(said.contains("Set consumer.override." + setting[0]), said);
        }
    }

    private static void open(String protocol, String setting, String value) throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers",
                    silent.getInetAddress().getHostAddress() + ":" + silent.getLocalPort(), "group.id", "sink",
                    "group.protocol", protocol, "auto.offset.reset", "earliest", "enable.auto.commit", "false"));
            settings.put(setting, value);
            KafkaConsumer<byte[], byte[]> consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(),
                    new ByteArrayDeserializer());
            try {
                var _ = WorkerConsumer.of(new WorkerSinkTaskContext(consumer, null, null));
            } finally {
                consumer.close(CloseOptions.timeout(Duration.ZERO));
            }
        }
    }
}
