package dev.hawser.kafka;

import dev.hawser.api.Limits;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.ConfigValue;
import org.apache.kafka.common.config.types.Password;

/** The settings that both connectors have, and how any of their settings is checked. */
final class Settings {
    static final String VERSION = Objects.requireNonNullElse(Settings.class.getPackage().getImplementationVersion(),
            "unknown");
    static final String TENANT = "hawser.tenant";
    static final String STREAM = "hawser.stream";

    private static final String PROFILE_FILE = "hawser.profile.file";
    private static final String PROFILE_TEXT = "hawser.profile.text";
    private static final String KEY = "hawser.key";

    private Settings() {}

    static ConfigDef common() {
        return new ConfigDef()
                .define(PROFILE_FILE, ConfigDef.Type.STRING, null, Importance.HIGH,
                        "The path, on every worker, of a profile from `hawser credential create --out`.")
                .define(PROFILE_TEXT, ConfigDef.Type.PASSWORD, null, Importance.HIGH,
                        "The content of a profile, in place of " + PROFILE_FILE + ".")
                .define(KEY, ConfigDef.Type.PASSWORD, null, Importance.LOW,
                        "A key to use in place of the profile's own.");
    }

    /** Checks text that is set, with something that throws {@link IllegalArgumentException}. */
    static ConfigDef.Validator checkedBy(Consumer<String> check) {
        return (name, value) -> {
            try {
                if (value instanceof String text) {
                    check.accept(text);
                }
            } catch (IllegalArgumentException e) {
                throw new ConfigException(name, value, e.getMessage());
            }
        };
    }

    static void requireName(String name) {
        String problem = Limits.nameProblem("name", name);
        if (problem != null) {
            throw new IllegalArgumentException(problem);
        }
    }

    /** Adds what a definition cannot check: that the profile loads, that no setting is misspelled, and the caller's {@code problems}. */
    static Config validate(ConfigDef definition, Map<String, String> settings, List<String> problems) {
        Map<String, ConfigValue> values = definition.validateAll(settings);
        // Connect counts only the errors of settings that are defined.
        ConfigValue first = Objects.requireNonNull(values.get(PROFILE_FILE));
        settings.keySet().stream().filter(name -> name.startsWith("hawser.") && !values.containsKey(name))
                .forEach(name -> first.addErrorMessage("There is no setting " + name + "; this connector takes "
                        + String.join(", ", definition.names())));
        problems.forEach(first::addErrorMessage);
        try {
            Profile unused = profile(new AbstractConfig(common(), settings, false));
        } catch (ConfigException e) {
            Objects.requireNonNull(values.get(settings.get(PROFILE_TEXT) == null ? PROFILE_FILE : PROFILE_TEXT))
                    .addErrorMessage(e.getMessage());
        }
        return new Config(List.copyOf(values.values()));
    }

    static HawserClient connect(AbstractConfig config) {
        return HawserClient.connect(profile(config));
    }

    private static Profile profile(AbstractConfig config) {
        String file = config.getString(PROFILE_FILE);
        Password text = config.getPassword(PROFILE_TEXT);
        Password key = config.getPassword(KEY);
        try {
            Profile profile;
            if (file != null && text == null) {
                profile = Profile.load(Path.of(file));
            } else if (text != null && file == null) {
                profile = Profile.parse(text.value());
            } else {
                throw new ConfigException("Set exactly one of " + PROFILE_FILE + " and " + PROFILE_TEXT
                        + "; `hawser credential create TENANT --out FILE` writes a profile");
            }
            return key == null ? profile : profile.withKey(key.value());
        } catch (IOException | InvalidPathException e) {
            throw new ConfigException(
                    "Invalid " + (file == null ? PROFILE_TEXT : PROFILE_FILE) + ": " + e.getMessage());
        }
    }
}
