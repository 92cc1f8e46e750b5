package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class NettyVersionTest {
    @Test
    void aClassPathWithoutTheNeededNettyIsToldWhichJarToUse() {
        String message = assertThrows(IllegalStateException.class,
                () -> NettyVersion.require(ClassLoader.getPlatformClassLoader())).getMessage();
        assertTrue(message.contains("dev.hawser:hawser-client"), message);
    }
}
