package dev.packtable.chaos.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
    @Test
    void interruptedOperationIsUnknownAndHistoryContinues(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("history.jsonl");
        Request update = new Request.UpdateRefs(
                "o/r", List.of(new RefChange("refs/heads/x", "a", "b")), Map.of("b", List.of("a")), Set.of("a"), true);
        Response listing = Response.ofRefs(Map.of("refs/heads/x", "b"));
        try (HistoryFile history = new HistoryFile(file)) {
            assertThatThrownBy(() -> history.recordOperation("push", update, () -> {
                        throw new IllegalStateException("killed");
                    }))
                    .hasMessage("killed");
        }
        try (HistoryFile history = new HistoryFile(file)) {
            history.recordOperation("rest", new Request.ListRefs("o/r"), () -> listing);
        }

        List<Operation> operations = HistoryFile.readOperations(file);
        assertThat(operations).extracting(Operation::request).containsExactly(update, new Request.ListRefs("o/r"));
        assertThat(operations.getFirst().response().outcome()).isEqualTo(Outcome.UNKNOWN);
        assertThat(operations.getLast().response()).isEqualTo(listing);
        assertThat(operations.getLast().startNanos())
                .isGreaterThan(operations.getFirst().endNanos());
    }
}
