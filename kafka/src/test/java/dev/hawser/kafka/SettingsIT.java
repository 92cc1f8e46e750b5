package dev.hawser.kafka;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsIT extends Rig {
    @BeforeAll
    static void createTenant() {
        hawser.createTenant("checked", 1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            sink   | hawser.tenant                | hawser.tenant
            sink   | hawser.tenant=               | the name is empty
            sink   | hawser.profile.file          | exactly one of
            sink   | hawser.profile.text=x        | exactly one of
            sink   | hawser.profile.file=missing  | cannot read the profile missing
            sink   | hawser.steam={key}           | no setting hawser.steam
            sink   | hawser.stream={value}        | no placeholder {value}
            sink   | hawser.stream={key           | braces
            sink   | hawser.stream=${key}         | dollar sign
            sink   | hawser.format=avro           | json, binary
            sink   | hawser.topic.generations=a   | as in payments:2
            sink   | consumer.override.isolation.level                | aborted transactions
            sink   | consumer.override.enable.auto.commit=true        | records that are not stored
            sink   | consumer.override.auto.offset.reset=latest       | records are skipped
            sink   | value.converter                                  | Set value.converter
            sink   | value.converter=JsonConverter                    | for plain JSON
            sink   | header.converter                                 | Set header.converter
            sink   | header.converter=SimpleHeaderConverter           | look like numbers
            sink   | errors.tolerance=all value.converter=LongConverter | Set errors.log.enable
            source | value.converter=StringConverter                  | Set value.converter
            source | transforms=r transforms.r.type=org.apache.kafka.connect.transforms.DropHeaders transforms.r.headers=a value.converter=StringConverter | Set value.converter
            source | value.converter                                  | Set value.converter
            source | hawser.tenant hawser.all.tenants=true hawser.topic={tenant}-{type} | Take {type} out
            source | errors.tolerance=all                             | leaves out events
            source | producer.override.acks=1                         | loses events
            source | hawser.tenant                | Either set hawser.tenant
            source | hawser.all.tenants=true      | Either set hawser.tenant
            source | hawser.topic                 | hawser.topic
            source | hawser.topic={type}          | any topic
            source | hawser.topic=a b             | ASCII letters
            source | hawser.topic={key}           | no placeholder {key}
            """)
    void aBadSettingIsRefusedByName(String kind, String change, String cause) {
        String[] changes = change.split(" (?=\\w+\\.)");
        Map<String, String> settings = kind.equals("sink")
                ? hawser.sink("checked", changes)
                : hawser.source("checked", changes);
        String refusal = assertThrows(IllegalArgumentException.class, () -> worker.put("checked", settings))
                .getMessage();
        assertTrue(refusal.contains(cause), refusal);
    }

    @Test
    void validationShowsNoSecret() throws Exception {
        String reply = worker
                .call("PUT", "/connector-plugins/HawserSinkConnector/config/validate", hawser.sink("checked",
                        "name=checked", "hawser.profile.file", "hawser.profile.text=sesame", "hawser.key=sesame"))
                .toString();
        assertTrue(reply.contains("Invalid hawser.profile.text"), reply);
        assertFalse(reply.contains("sesame"), reply);
    }
}
