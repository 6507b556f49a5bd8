package dev.packtable.bench.workload;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.bench.workload.PushLog.Tip;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.pack.ObjectId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PushLogTest {
    private static final PushLog LOG = new PushLog(
            "owner/name",
            "main",
            0,
            1000,
            100,
            Map.of(
                    "main",
                    List.of(new Tip("a", 0, 5, 0), new Tip("b", 1000, 10, 1), new Tip("c", Long.MAX_VALUE, 15, 2)),
                    "topic",
                    List.of(new Tip(ObjectId.zeroId().name(), 0, 0, 0), new Tip("t", 3000, 7, 4))));

    @ParameterizedTest
    @CsvSource({
        "CLONE, 500, main=a, 1005, ",
        "CLONE, 1100, main=a, 1005, ",
        "CLONE, 1101, main=a, 1005, expected the acknowledged b",
        "CLONE, 500, main=b, 1010, ",
        "CLONE, 5000, main=b topic=t, 1017, ",
        "CLONE, 5000, main=c topic=t, 1022, ",
        "CLONE, 5000, main=b topic=t, 1016, object count",
        "CLONE, 5000, main=b, 1010, expected the acknowledged t",
        "CLONE, 50, main=x, 1005, never pushed",
        "CLONE, 500, main=a other=t, 1005, expected only",
        "DEPTH_ONE, 5000, main=b topic=t, 101, ",
        "DEPTH_ONE, 5000, main=b topic=t, 105, object count",
    })
    void observationIsCheckedAgainstThePushes(
            RequestKind kind, long startMillis, String refs, int objectCount, String expectedError) {
        Map<String, String> movingRefs = new HashMap<>();
        for (String ref : refs.split(" ", -1)) {
            movingRefs.put(ref.split("=", 2)[0], ref.split("=", 2)[1]);
        }
        ThrowingCallable check = () -> LOG.checkObservation(
                new Observation("owner/name", kind, startMillis, movingRefs, 0, objectCount), Duration.ofMillis(100));

        if (expectedError == null) {
            assertThatCode(check).doesNotThrowAnyException();
        } else {
            assertThatThrownBy(check).isInstanceOf(WrongAnswerException.class).hasMessageContaining(expectedError);
        }
    }
}
