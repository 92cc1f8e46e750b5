package dev.hawser.sim;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import org.junit.jupiter.api.Test;

/** The simulator is not in the tarball, so the {@code LayeringTest} of {@code dist} does not see it. */
class LayeringTest {
    @Test
    void noPackagesFormACycle() {
        slices().matching("dev.hawser.(**)").should().beFreeOfCycles().check(new ClassFileImporter()
                .withImportOption(location -> !location.contains("/test-classes/"))
                .importPackages("dev.hawser.sim"));
    }
}
