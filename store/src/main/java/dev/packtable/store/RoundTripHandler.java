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
        RequestContext context = arguments != null && !method.getName().equals("isEnabled") && RequestTask.isBound()
                ? RequestTask.getCurrent().context
                : null;
        int countAtStart = 0;
        if (context != null) {
            countAtStart = context.roundTripCount.get();
            context.pendingCallCount.incrementAndGet();
        }
        try {
            return method.invoke(table, arguments);
        } catch (InvocationTargetException e) {
            throw requireNonNull(e.getCause());
        } finally {
            if (context != null) {
                context.pendingCallCount.decrementAndGet();
                context.roundTripCount.accumulateAndGet(countAtStart + 1, Math::max);
            }
        }
    }
}
