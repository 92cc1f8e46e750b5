package dev.hawser.dist;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.hawser.peer.gate.Gate;
import dev.hawser.peer.gate.Verified;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.Timer;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** The rules of docs/internals/architecture.md that the compiler cannot check. */
class LayeringTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS).importPackages("dev.hawser");

    /** Each package, and all that it may use. */
    private static final Map<String, String> ARROWS = Map.ofEntries(
            Map.entry("wire", ""),
            Map.entry("files", ""),
            Map.entry("api", "wire"),
            Map.entry("pools", "api"),
            Map.entry("protocol", "wire api"),
            Map.entry("peer", "wire api pools protocol"),
            Map.entry("consensus", "wire api protocol peer"),
            Map.entry("storage", "files wire api protocol"),
            Map.entry("archive", "wire api protocol peer directory"),
            Map.entry("stores", "files protocol archive"),
            Map.entry("directory", "wire api protocol peer"),
            Map.entry("engine", "wire api pools protocol peer consensus storage archive directory"),
            Map.entry("proof", "wire api protocol peer storage directory"),
            Map.entry("restore", "wire api protocol peer storage archive directory"),
            Map.entry("transport", "wire api pools"),
            Map.entry("client", "files wire api protocol transport"),
            Map.entry("admin", "files wire api protocol peer directory proof transport client"),
            Map.entry("node",
                    "files wire api pools protocol peer storage archive stores directory engine proof restore transport client admin"),
            Map.entry("cli",
                    "files wire api protocol peer storage archive stores directory engine proof restore transport client admin node"));

    /** The packages of a module from the lowest up, with "" for its top package. None may use a later one. */
    private static final Map<String, List<String>> LAYERS = Map.of(
            "storage", List.of("", "disk", "log", "index", "catalog", "recovery", "maintenance", "write", "impl"),
            "directory", List.of("topology", "records", "placement", "accounts", ""),
            "engine",
            List.of("loop", "flow", "liveness", "history", "replicas", "removals", "requests", "directory", "recovery",
                    "archive",
                    ""));

    private static final String[] SIMULATED = {"dev.hawser.consensus..", "dev.hawser.directory..",
            "dev.hawser.engine..", "dev.hawser.archive.."};

    private static final Set<String> AMBIENT_CALLS = Set.of("System.nanoTime", "System.currentTimeMillis",
            "System.getenv", "System.identityHashCode", "Math.random", "UUID.randomUUID", "RandomGenerator.getDefault",
            "RandomGenerator.of", "Collection.parallelStream", "List.parallelStream", "Stream.parallel",
            "IntStream.parallel", "CompletableFuture.orTimeout", "CompletableFuture.delayedExecutor",
            "CompletableFuture.completeOnTimeout", "Instant.now");

    @Test
    void arrowsPointOneWay() {
        ARROWS.forEach((layer, below) -> {
            String[] allowed = Arrays.stream((layer + " " + below).trim().split(" ", -1))
                    .map(name -> "dev.hawser." + name + "..").toArray(String[]::new);
            noClasses().that().resideInAPackage("dev.hawser." + layer + "..").should()
                    .dependOnClassesThat(resideInAnyPackage("dev.hawser..")
                            .and(DescribedPredicate.not(resideInAnyPackage(allowed))))
                    .check(PRODUCT);
        });
    }

    @Test
    void noPackagesFormACycle() {
        slices().matching("dev.hawser.(**)").should().beFreeOfCycles().check(PRODUCT);
    }

    @Test
    void aPackageUsesOnlyThoseBelowItInItsModule() {
        LAYERS.forEach((module, layers) -> {
            String[] packages = layers.stream()
                    .map(layer -> "dev.hawser." + module + (layer.isEmpty() ? "" : "." + layer)).toArray(String[]::new);
            classes().that().resideInAPackage("dev.hawser." + module + "..").should().resideInAnyPackage(packages)
                    .check(PRODUCT);
            for (int i = 0; i < packages.length - 1; i++) {
                noClasses().that().resideInAPackage(packages[i]).should().dependOnClassesThat()
                        .resideInAnyPackage(Arrays.copyOfRange(packages, i + 1, packages.length)).check(PRODUCT);
            }
        });
    }

    @Test
    void theSimulatedCoreHasNoSocketsFilesOrThreads() {
        noClasses().that().resideInAnyPackage(SIMULATED).should()
                .dependOnClassesThat(resideInAnyPackage("java.net..", "javax.net..", "io.netty..", "java.nio.file..",
                        "java.nio.channels..")
                        .or(belongToAnyOf(java.io.File.class, java.io.FileInputStream.class,
                                java.io.FileOutputStream.class, java.io.RandomAccessFile.class, Thread.class,
                                Timer.class, Executors.class, ExecutorService.class, LockSupport.class)))
                .check(PRODUCT);
    }

    @Test
    void theSimulatedCoreHasNoClockOrRandomnessOfItsOwn() {
        noClasses().that().resideInAnyPackage(SIMULATED).should()
                .dependOnClassesThat(belongToAnyOf(java.time.Clock.class, Random.class, SecureRandom.class,
                        ThreadLocalRandom.class))
                .orShould().accessTargetWhere(DescribedPredicate.describe("it is ambient", LayeringTest::isAmbient))
                .check(PRODUCT);
    }

    @Test
    void onlyTheGateMakesVerifiedMessages() {
        noClasses().that().doNotBelongToAnyOf(Gate.class).should()
                .accessTargetWhere(DescribedPredicate.describe("it makes a verified message",
                        access -> access.getTargetOwner().isEquivalentTo(Verified.class)
                                && access.getName().equals("<init>")))
                .check(PRODUCT);
    }

    private static boolean isAmbient(JavaAccess<?> access) {
        String owner = access.getTargetOwner().getSimpleName();
        String name = access.getName();
        String signature = access.getTarget().getFullName();
        return AMBIENT_CALLS.contains(owner + "." + name)
                || (owner.equals("CompletableFuture") && name.endsWith("Async") && !signature.endsWith("Executor)"))
                || (name.equals("<init>") && owner.equals("SplittableRandom") && signature.endsWith("()"));
    }
}
