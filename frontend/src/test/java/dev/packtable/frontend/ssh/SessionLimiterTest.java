package dev.packtable.frontend.ssh;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SessionLimiterTest {
    @Test
    void fullSetEvictsTheOldestReplaceableSessionOfTheLargestHolder() {
        SessionLimiter<String> limiter = new SessionLimiter<>(3);
        assertThat(limiter.add("a", "a1", _ -> true)).isEmpty();
        assertThat(limiter.add("b", "b1", _ -> true)).isEmpty();
        assertThat(limiter.add("b", "b2", _ -> true)).isEmpty();
        assertThat(limiter.add("b", "b3", _ -> false)).contains("b3");
        assertThat(limiter.add("c", "c1", _ -> true)).contains("b1");
        limiter.remove("a1");
        assertThat(limiter.add("d", "d1", _ -> true)).isEmpty();
    }

    @Test
    void holderWithOnlyBusySessionsCannotKeepOthersOut() {
        SessionLimiter<String> limiter = new SessionLimiter<>(2);
        assertThat(limiter.add("a", "a1", _ -> false)).isEmpty();
        assertThat(limiter.add("a", "a2", _ -> false)).isEmpty();
        assertThat(limiter.add("b", "b1", _ -> false)).contains("a2");
        assertThat(limiter.add("c", "c1", _ -> false)).contains("c1");
    }
}
