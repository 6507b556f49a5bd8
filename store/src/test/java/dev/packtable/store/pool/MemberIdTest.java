package dev.packtable.store.pool;

import static dev.packtable.store.StoreFixture.RUNTIME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.chunk.PoolId;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemberIdTest {
    @Test
    void forksOfAParentFromTheFutureGetDistinctLaterIds() {
        long futureMillis = RUNTIME.getEpochMillis() + Duration.ofDays(365).toMillis();
        MemberId parent = new MemberId(new PoolId(1), futureMillis << 20);

        List<Long> members = Stream.generate(() -> parent.createSibling(RUNTIME).member())
                .limit(5_000)
                .toList();

        assertThat(members.stream().distinct().count()).isEqualTo(5_000);
        assertThat(members).allMatch(member -> member > parent.member());
    }
}
