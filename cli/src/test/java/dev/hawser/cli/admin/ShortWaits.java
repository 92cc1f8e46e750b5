package dev.hawser.cli.admin;

import dev.hawser.admin.Spread;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** For tests that retire keys and do not depend on clients' leases having run out afterwards. */
final class ShortWaits implements BeforeEachCallback, AfterEachCallback {
    @Override
    public void beforeEach(ExtensionContext context) {
        Spread.timeDivisor = 50;
    }

    @Override
    public void afterEach(ExtensionContext context) {
        Spread.timeDivisor = 1;
    }
}
