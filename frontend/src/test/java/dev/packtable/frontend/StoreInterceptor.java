package dev.packtable.frontend;

import dev.packtable.store.Repository;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Counts and replaces calls of a store and of its repositories, by method name. */
final class StoreInterceptor {
    final Map<String, Callable<Object>> replacements = new ConcurrentHashMap<>();
    final AtomicInteger openCount = new AtomicInteger();
    volatile Consumer<String> beforeCall = _ -> {};
    volatile Consumer<Object[]> argumentListener = _ -> {};

    void injectFailure(String methodName, RuntimeException failure) {
        replacements.put(methodName, () -> {
            throw failure;
        });
    }

    <T> T wrap(Class<T> type, T target) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    beforeCall.accept(method.getName());
                    if (arguments != null) {
                        argumentListener.accept(arguments);
                    }
                    if (method.getName().equals("open")) {
                        openCount.incrementAndGet();
                    }
                    try {
                        Callable<Object> replacement = replacements.get(method.getName());
                        Object result = replacement == null ? method.invoke(target, arguments) : replacement.call();
                        // The store accepts only its own instances as the source of pushFrom.
                        return result instanceof Repository repository && !replacements.isEmpty()
                                ? wrap(Repository.class, repository)
                                : result;
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }
}
