package dev.hawser.dist;

import dev.hawser.cli.cluster.LocalCluster;
import dev.hawser.cli.support.Json;
import dev.hawser.client.Profile;
import dev.hawser.testkit.Programs;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Generates clients from the tarball's OpenAPI file, with default options, and runs a service that makes every call. */
class GeneratedClientsIT {
    private static final String TOOLS = """
            PATH="$JAVA_HOME/bin:$PWD/typescript/node_modules/.bin:$PATH"
            generate() {
                java -XX:TieredStopAtLevel=1 -jar target/openapi-generator-cli.jar generate -i openapi.yaml "$@" >/dev/null
            }
            serve_in_typescript() {
                (cd typescript && tsc --strict --skipLibCheck --esModuleInterop --target es2022 --module commonjs \\
                    --outDir "out/$1" "test/generated/$1-service.ts")
                echo {} >typescript/out/package.json
                NODE_EXTRA_CA_CERTS=cluster/ca.pem node "typescript/out/$1/$1-service.js"
            }
            """;

    @TempDir
    static Path dir;
    @AutoClose
    static LocalCluster cluster;
    private static Installed user;

    @BeforeAll
    static void start() throws Exception {
        Programs.findOrSkip("curl");
        NpmProject.copyTo(dir);
        Installed hawser = Installed.in(dir);
        cluster = hawser.clusterUp(1, 1);
        user = new Installed(dir, Map.of("JAVA_HOME", System.getProperty("java.home"),
                "CHECKOUT", Path.of("..").toAbsolutePath().toString(),
                "SPEC", Installed.HOME.resolve("docs/reference/openapi.yaml").toString(),
                "URL", Json.MAPPER.readTree(dir.resolve("cluster/cluster.json").toFile()).at("/nodes/0/http").asText(),
                "ADMIN", Profile.load(cluster.adminProfile()).key(),
                "PROVISIONER",
                hawser.run("credential", "create", "--provisioner", "--json").json().required("key").asText()));
        user.shell("""
                cp "$CHECKOUT"/dist/src/test/generated/* "$SPEC" .
                "$(command -v mvn || echo "$CHECKOUT/mvnw")" -B -q -f "$PWD/pom.xml" initialize
                curl -sS --fail --retry 60 --retry-delay 1 --cacert cluster/ca.pem "$URL/readyz"
                """, new byte[0]).ok();
    }

    @Test
    void java() throws Exception {
        serves("java", """
                generate -g java --library native -o java
                javac -cp 'target/dependency/*' -d classes $(find java/src/main/java -name '*.java')
                javac -cp 'target/dependency/*:classes' -d classes -Xlint:all -Werror Service.java
                keytool -importcert -noprompt -file cluster/ca.pem -keystore roots.jks -storetype JKS -storepass secret
                java -cp 'target/dependency/*:classes' -Djavax.net.ssl.trustStore=roots.jks Service
                """);
    }

    @Test
    void go() throws Exception {
        Programs.findOrSkip("go");
        serves("go", """
                generate -g go -o go
                mkdir go/service && cp service.go go/service
                (cd go && test -z "$(go fmt ./service)" && go vet ./service && go build -o ../service ./service)
                SSL_CERT_FILE=cluster/ca.pem ./service
                """);
    }

    @Test
    void typeScriptFetch() throws Exception {
        serves("fetch", """
                generate -g typescript-fetch -o typescript/test/generated/fetch
                serve_in_typescript fetch
                """);
    }

    @Test
    void openApiTypeScript() throws Exception {
        serves("types", """
                openapi-typescript openapi.yaml -o typescript/test/generated/types.ts
                serve_in_typescript types
                """);
    }

    /** Each service has a tenant of its own, and leaves a receipt that has been through its generated types. */
    private static void serves(String tenant, String script) throws Exception {
        user.shell(TOOLS + script, new byte[0]).ok();
        user.run("verify", tenant + ".receipt", "--trust", "cluster/trust.root").ok();
    }
}
