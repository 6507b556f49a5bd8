package dev.packtable.store;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;

/** Forwards calls to {@code table}, and counts them in the {@link RequestContext} of the calling thread. */
record RoundTripHandler(Object table) implements InvocationHandler {
    static <T> T wrapTable(Class<T> type, T table) {
        return type.cast(
                Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, new RoundTripHandler(table)));
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, @Nullable Object @Nullable [] arguments)
            throws Throwable {
        // isEnabled and the methods without parameters return state that the table client holds.
        boolean isRemote = arguments != null && !method.getName().equals("isEnabled");
        try {
            return isRemote
                    ? RequestContext.<Object, ReflectiveOperationException>callAsRoundTrip(
                            () -> method.invoke(table, arguments))
                    : method.invoke(table, arguments);
        } catch (InvocationTargetException e) {
            throw requireNonNull(e.getCause());
        }
    }
}
