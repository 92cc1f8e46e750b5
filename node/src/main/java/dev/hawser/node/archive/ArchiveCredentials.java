package dev.hawser.node.archive;

import dev.hawser.archive.store.StoreException;
import dev.hawser.client.files.SettingsFile;
import dev.hawser.stores.S3Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The only two places in which a bucket's credentials are sought: a file, and then the environment. */
public final class ArchiveCredentials implements Supplier<S3Keys> {
    private static final String WHAT = "file of S3 credentials";
    private static final String ID = "aws_access_key_id";
    private static final String SECRET = "aws_secret_access_key";
    private static final String TOKEN = "aws_session_token";

    private record Parsed(String text, S3Keys keys) {}

    private final Path file;
    private volatile @Nullable Parsed last;
    private volatile @Nullable S3Keys given;

    /** A node's. The file is read for each request, so replacing it needs no restart. */
    ArchiveCredentials(Path file) {
        this.file = file;
    }

    /** The file holds one profile of an AWS credentials file, with or without its heading. */
    public static S3Keys read(Path file) throws IOException {
        return parse(file, SettingsFile.text(file, WHAT));
    }

    private static S3Keys parse(Path file, String text) throws IOException {
        SettingsFile settings = new SettingsFile(file, text.replaceAll("(?m)^\\h*\\[[^\\]\\r\\n]*]", "#"), WHAT,
                List.of(ID, SECRET, TOKEN));
        String token = settings.optional(TOKEN, value -> value, "");
        return new S3Keys(settings.required(ID, ArchiveCredentials::word),
                settings.required(SECRET, ArchiveCredentials::word), token.isEmpty() ? null : token);
    }

    /** What {@link #read} reads. */
    static String text(S3Keys keys) {
        return ID + " = " + keys.id() + "\n" + SECRET + " = " + keys.secret() + "\n"
                + (keys.token() == null ? "" : TOKEN + " = " + keys.token() + "\n");
    }

    private static String word(String value) {
        if (!value.matches("\\p{Graph}+")) {
            throw new IllegalArgumentException("it is empty, or has a blank or a character that is not ASCII");
        }
        return value;
    }

    public static @Nullable S3Keys from(Map<String, String> environment) {
        String id = environment.getOrDefault("AWS_ACCESS_KEY_ID", "").strip();
        String secret = environment.getOrDefault("AWS_SECRET_ACCESS_KEY", "").strip();
        String token = environment.getOrDefault("AWS_SESSION_TOKEN", "").strip();
        return id.isEmpty() || secret.isEmpty() ? null : new S3Keys(id, secret, token.isEmpty() ? null : token);
    }

    @Override
    public S3Keys get() {
        try {
            S3Keys keys = Files.exists(file) ? fromFile() : from(System.getenv());
            if (keys == null) {
                throw new StoreException(StoreException.Kind.DENIED, "this node has no credentials for the archive:"
                        + " write " + ID + " and " + SECRET + " to " + file);
            }
            given = keys;
            return keys;
        } catch (IOException e) {
            throw new StoreException(StoreException.Kind.DENIED, String.valueOf(e.getMessage()), e);
        }
    }

    /** Those of the last request, or null if there has been none. */
    @Nullable
    S3Keys lastGiven() {
        return given;
    }

    private S3Keys fromFile() throws IOException {
        String text = SettingsFile.text(file, WHAT);
        Parsed parsed = last;
        if (parsed == null || !parsed.text.equals(text)) {
            parsed = new Parsed(text, parse(file, text));
            last = parsed;
        }
        return parsed.keys;
    }
}
