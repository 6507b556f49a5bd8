package dev.packtable.store.pack;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.SystemRuntime;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.SharedCache;
import io.micrometer.core.instrument.Counter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrailerCacheTest {
    private static final ByteString FINGERPRINT = ByteString.copyFromUtf8("fingerprint");

    private StoreFixture fixture;

    @Test
    void sharedTrailerIsUsedOnlyForTheSameBytes(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        Counter hits = fixture.metrics.counter("packtable.trailer.lookups", "result", "hit");
        TrailerCache cacheWithHit = Awaitility.await()
                .until(
                        () -> {
                            TrailerCache coldCache = new TrailerCache(
                                    fixture.tables.metadata(),
                                    new SharedCache(StoreFixture.RUNTIME, 1 << 20),
                                    new SystemRuntime(fixture.metrics),
                                    Duration.ofHours(1));
                            assertTrailerIsSha1(coldCache, "content");
                            return coldCache;
                        },
                        _ -> hits.count() == 1);

        assertTrailerIsSha1(cacheWithHit, "the same plan, encoded differently");
        assertThat(hits.count()).isEqualTo(1);
    }

    @Test
    void checkpointThatIsReadAfterThePackHasStartedIsUsed(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        List<Runnable> ioTasks = new ArrayList<>();
        StoreRuntime system = new SystemRuntime(fixture.metrics);
        StoreRuntime runtime = (StoreRuntime) Proxy.newProxyInstance(
                StoreRuntime.class.getClassLoader(),
                new Class<?>[] {StoreRuntime.class},
                (_, method, arguments) -> method.getName().equals("startIoTask")
                        ? ioTasks.add((Runnable) arguments[0])
                        : method.invoke(system, arguments));
        Runnable ioRunner = () -> {
            ioTasks.forEach(Runnable::run);
            ioTasks.clear();
        };

        for (int i = 0; i < 2; i++) {
            assertTrailerIsSha1(
                    new TrailerCache(
                            fixture.tables.metadata(),
                            new SharedCache(StoreFixture.RUNTIME, 1 << 20),
                            runtime,
                            Duration.ofHours(1)),
                    "content",
                    ioRunner);
            ioRunner.run();
        }

        assertThat(fixture.metrics
                        .counter("packtable.trailer.lookups", "result", "hit")
                        .count())
                .isEqualTo(1);
    }

    private static void assertTrailerIsSha1(TrailerCache cache, String content) throws IOException {
        assertTrailerIsSha1(cache, content, () -> {});
    }

    private static void assertTrailerIsSha1(TrailerCache cache, String content, Runnable afterWrite)
            throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        byte[] trailer = cache.writeContent(
                ObjectFormat.SHA_1,
                (stream, listener) -> {
                    stream.write(content.getBytes(UTF_8));
                    afterWrite.run();
                    listener.handlePrefixEnd(PackPrefix.WHOLE_PACK);
                },
                List.of(new PackPrefix(PackPrefix.WHOLE_PACK, FINGERPRINT)),
                Long.MAX_VALUE,
                output);
        assertThat(output.toString(UTF_8)).isEqualTo(content);
        assertThat(trailer).isEqualTo(Codecs.createDigest("SHA-1").digest(output.toByteArray()));
    }
}
