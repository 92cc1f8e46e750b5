package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.testkit.Programs;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A real nginx that runs the manual's recipe, with only its addresses and paths changed. */
final class Nginx implements AutoCloseable {
    private final Path folder;
    private final Process process;

    /** {@code folder} holds {@code ca.pem}, {@code fullchain.pem} and {@code privkey.pem}. */
    Nginx(Path folder, int port, List<String> upstreams) throws Exception {
        this.folder = folder;
        String program = Programs.findOrSkip("nginx");
        String recipe = Pattern.compile("(?s)```nginx\n(.*?)```")
                .matcher(Files.readString(Path.of("../docs/operating/network.md"))).results().findFirst().orElseThrow()
                .group(1).replaceFirst("( *server db.*\n)+",
                        upstreams.stream().map(each -> "server " + each + ";\n").collect(Collectors.joining()))
                .replace("listen 443", "listen 127.0.0.1:" + port).replace("/etc/nginx/hawser", folder.toString());
        String scratch = List.of("client_body", "proxy", "fastcgi", "uwsgi", "scgi").stream()
                .map(kind -> kind + "_temp_path " + kind + ";\n").collect(Collectors.joining());
        Files.writeString(folder.resolve("nginx.conf"), "daemon off; master_process off; pid nginx.pid; events {}\n"
                + "http { access_log off;\n" + scratch + recipe + "}\n");
        ProcessBuilder nginx = new ProcessBuilder(program, "-p", folder + "/", "-c", "nginx.conf", "-e", "error.log")
                .redirectErrorStream(true);
        nginx.command().add("-t");
        Process check = nginx.start();
        String said = new String(check.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertEquals(0, check.waitFor(), said);
        nginx.command().removeLast();
        process = nginx.redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    }

    String errors() throws IOException {
        return Files.readString(folder.resolve("error.log"));
    }

    @Override
    public void close() {
        process.destroy();
        process.onExit().join();
    }
}
