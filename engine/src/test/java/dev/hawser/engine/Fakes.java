package dev.hawser.engine;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;

/** For a test that needs only one or two methods of a large interface. */
public final class Fakes {
    private Fakes() {}

    public static <T> T fake(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[]{type}, handler));
    }
}
