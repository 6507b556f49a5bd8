package dev.packtable.bench.usage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the counters of this machine and of one process from {@code /proc}. Times are in seconds. */
public final class SystemCounters {
    public static final String PROCESS_USER = "process.user";
    public static final String PROCESS_SYSTEM = "process.system";

    /** The time of all cores in any process or interrupt. */
    public static final String MACHINE_BUSY = "machine.busy";

    public static final String MACHINE_IO_WAIT = "machine.iowait";
    public static final String MACHINE_IDLE = "machine.idle";
    public static final String MACHINE_STEAL = "machine.steal";

    /** Each of these prefixes is followed by the name of a device. */
    public static final String RECEIVED_BYTES = "network.received.";

    public static final String SENT_BYTES = "network.sent.";
    public static final String DISK_READ_BYTES = "disk.read.";
    public static final String DISK_WRITTEN_BYTES = "disk.written.";
    public static final String DISK_BUSY = "disk.busy.";

    private static final double SECTOR_BYTES = 512;

    private SystemCounters() {}

    public static int readCoreCount() throws IOException {
        return (int) readFields("stat").stream()
                .filter(fields -> fields[0].matches("cpu\\d+"))
                .count();
    }

    public static Map<String, Double> readCounters(long pid) throws IOException {
        Map<String, Double> counters = new HashMap<>();
        String[] process = ProcessUsage.readStatFields(Path.of("/proc/" + pid));
        counters.put(PROCESS_USER, sumTicks(process, ProcessUsage.FIRST_TIME_FIELD));
        counters.put(PROCESS_SYSTEM, sumTicks(process, ProcessUsage.FIRST_TIME_FIELD + 1));
        String[] cpu = readFields("stat").getFirst();
        counters.put(MACHINE_BUSY, sumTicks(cpu, 1, 2, 3, 6, 7));
        counters.put(MACHINE_IDLE, sumTicks(cpu, 4));
        counters.put(MACHINE_IO_WAIT, sumTicks(cpu, 5));
        counters.put(MACHINE_STEAL, sumTicks(cpu, 8));
        for (String[] fields : readFields("net/dev").stream().skip(2).toList()) {
            if (!fields[0].equals("lo")) {
                counters.put(RECEIVED_BYTES + fields[0], Double.parseDouble(fields[1]));
                counters.put(SENT_BYTES + fields[0], Double.parseDouble(fields[9]));
            }
        }
        for (String[] fields : readFields("diskstats")) {
            // Partitions and mapped devices would count the same bytes again.
            if (Files.exists(Path.of("/sys/block", fields[2], "device"))) {
                counters.put(DISK_READ_BYTES + fields[2], Double.parseDouble(fields[5]) * SECTOR_BYTES);
                counters.put(DISK_WRITTEN_BYTES + fields[2], Double.parseDouble(fields[9]) * SECTOR_BYTES);
                counters.put(DISK_BUSY + fields[2], Double.parseDouble(fields[12]) / 1e3);
            }
        }
        return counters;
    }

    private static double sumTicks(String[] fields, int... indexes) {
        double ticks = 0;
        for (int index : indexes) {
            ticks += Double.parseDouble(fields[index]);
        }
        return ticks / ProcessUsage.TICKS_PER_SECOND;
    }

    private static List<String[]> readFields(String fileName) throws IOException {
        return Files.readAllLines(Path.of("/proc", fileName)).stream()
                .map(line -> line.strip().split("[ :]+", -1))
                .toList();
    }
}
