package dev.packtable.store;

import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static dev.packtable.store.StoreFixture.pushPack;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** A store before each of whose table calls another push starts, and runs until it has ended or is paused. */
final class ConstantPushes implements AutoCloseable {
    final RepositoryStore store;
    private final List<FutureTask<RefResult>> pushes = new CopyOnWriteArrayList<>();
    private final AtomicInteger callCount = new AtomicInteger();

    /** Each push creates a tag of {@code target} in {@link StoreFixture#UPSTREAM}. */
    ConstantPushes(StoreFixture fixture, ObjectId target) {
        store = fixture.createHookedStore(() -> {
            String tagName = "refs/tags/constant" + callCount.incrementAndGet();
            FutureTask<RefResult> push =
                    new FutureTask<>(() -> pushPack(fixture.store.open(UPSTREAM), tagName, target, null));
            pushes.add(push);
            Thread thread = Thread.startVirtualThread(push);
            await().pollInterval(Duration.ofMillis(1))
                    .atMost(Duration.ofMinutes(1))
                    .until(() -> push.isDone() || isPaused(thread));
        });
    }

    void assertAllApplied() throws Exception {
        for (FutureTask<RefResult> push : pushes) {
            assertThat(push.get()).isEqualTo(UPDATED);
        }
    }

    @Override
    public void close() {
        store.close();
    }

    private static boolean isPaused(Thread thread) {
        return Stream.of(thread.getStackTrace())
                .map(StackTraceElement::getMethodName)
                .toList()
                .containsAll(List.of("awaitEnd", "sleep"));
    }
}
