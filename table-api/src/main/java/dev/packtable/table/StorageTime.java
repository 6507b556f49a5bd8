package dev.packtable.table;

import java.util.List;

/**
 * The time of the storage nodes, as two bounds in epoch milliseconds. A minority of wrong clocks cannot make {@code earliestMillis}
 * too late, or {@code latestMillis} too early. So a period starts at {@code latestMillis}, and ends by {@code earliestMillis}.
 */
public record StorageTime(long earliestMillis, long latestMillis) {
    public static StorageTime ofExact(long epochMillis) {
        return new StorageTime(epochMillis, epochMillis);
    }

    /** Returns the time for lack of a majority, at which nothing ends. {@code latestMillis} is only a guess. */
    public static StorageTime ofUnconfirmed(long latestMillis) {
        return new StorageTime(0, latestMillis);
    }

    /** Returns the bounds that {@code quorumSize} of {@code clockMillis} confirm. The list has at least that many. */
    public static StorageTime ofQuorum(List<Long> clockMillis, int quorumSize) {
        List<Long> sorted = clockMillis.stream().sorted().toList();
        return new StorageTime(sorted.get(sorted.size() - quorumSize), sorted.get(quorumSize - 1));
    }

    public StorageTime plusMillis(long millis) {
        return new StorageTime(isConfirmed() ? earliestMillis + millis : 0, latestMillis + millis);
    }

    public boolean isConfirmed() {
        return earliestMillis != 0;
    }

    /** Returns whether a majority of the clocks has reached {@code epochMillis}. */
    public boolean hasReached(long epochMillis) {
        return earliestMillis >= epochMillis;
    }
}
