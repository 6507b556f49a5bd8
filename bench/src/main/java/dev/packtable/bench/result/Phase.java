package dev.packtable.bench.result;

/**
 * A period of constant load.
 *
 * @param load a multiple of the workload's rates, or the number of writers in a closed loop
 */
public record Phase(String name, int seconds, double load) {
    /** Parses {@code NAME:SECONDS:LOAD}. */
    public static Phase parsePhase(String text) {
        if (!text.matches("[\\w.-]+:[1-9]\\d{0,5}:\\d{1,7}(\\.\\d+)?")) {
            throw new IllegalArgumentException("expected NAME:SECONDS:LOAD, such as peak:60:2.5");
        }
        String[] fields = text.split(":", -1);
        return new Phase(fields[0], Integer.parseInt(fields[1]), Double.parseDouble(fields[2]));
    }

    @Override
    public String toString() {
        return name + ":" + seconds + ":" + load;
    }
}
