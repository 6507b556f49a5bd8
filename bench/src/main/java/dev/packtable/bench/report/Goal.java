package dev.packtable.bench.report;

/** A bound on packtable's median: absolute, or relative to the median of the peer's better variant. */
public record Goal(double bound, boolean isUpperBound, boolean isRelative) {
    public static Goal atMost(double value) {
        return new Goal(value, true, false);
    }

    public static Goal atLeast(double value) {
        return new Goal(value, false, false);
    }

    public static Goal atMostTimesPeer(double ratio) {
        return new Goal(ratio, true, true);
    }

    public static Goal atLeastTimesPeer(double ratio) {
        return new Goal(ratio, false, true);
    }

    boolean isMetBy(double value) {
        return isUpperBound ? value <= bound : value >= bound;
    }

    String formatBound() {
        return (isUpperBound ? "<= " : ">= ") + Report.formatNumber(bound) + (isRelative ? "x peer" : "");
    }
}
