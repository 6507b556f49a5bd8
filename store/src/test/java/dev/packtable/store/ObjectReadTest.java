package dev.packtable.store;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObjectReadTest {
    @Test
    void readsChunksOfOneLookupInBatches(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        Random random = new Random(1);
        Map<String, String> files = new HashMap<>();
        Map<ObjectId, String> expectedContents = new HashMap<>();
        for (int i = 0; i < 40; i++) {
            byte[] bytes = new byte[100_000];
            random.nextBytes(bytes);
            String content = HexFormat.of().formatHex(bytes);
            files.put("file" + i, content);
            expectedContents.put(fixture.history.createBlob(content), content);
        }
        fixture.push(UPSTREAM, MAIN, fixture.history.createCommit(files));
        AtomicInteger callCount = new AtomicInteger();

        try (RepositoryStore store = fixture.createHookedStore(callCount::incrementAndGet)) {
            Map<ObjectId, GitObject> objects = store.open(UPSTREAM).findObjects(expectedContents.keySet());
            callCount.set(0);
            expectedContents.forEach((id, content) -> {
                assertThat(objects.get(id).getSize()).isEqualTo(content.length());
                assertThat(objects.get(id).openStream()).hasBinaryContent(content.getBytes(UTF_8));
            });
        }

        assertThat(callCount).hasValueBetween(1, 6);
    }
}
