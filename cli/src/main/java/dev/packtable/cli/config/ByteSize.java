package dev.packtable.cli.config;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A number of bytes, written with a binary unit such as {@code 512MiB}. */
public record ByteSize(long bytes) {
    private static final List<String> UNITS = List.of("B", "KiB", "MiB", "GiB", "TiB");
    private static final Pattern SYNTAX = Pattern.compile("(\\d{1,18}(?:\\.\\d+)?) ?(B|[KMGT]iB)");

    public static ByteSize parse(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "'" + text + "' is not a size; expected a number and B, KiB, MiB, GiB or TiB, such as 512MiB");
        }
        return new ByteSize(
                (long) Math.scalb(Double.parseDouble(matcher.group(1)), 10 * UNITS.indexOf(matcher.group(2))));
    }

    /** Rounds to one decimal place. */
    @Override
    public String toString() {
        int unitIndex = Math.clamp((63 - Long.numberOfLeadingZeros(bytes)) / 10, 0, UNITS.size() - 1);
        String number = String.format(Locale.ROOT, "%.1f", Math.scalb((double) bytes, -10 * unitIndex));
        return number.replace(".0", "") + " " + UNITS.get(unitIndex);
    }
}
