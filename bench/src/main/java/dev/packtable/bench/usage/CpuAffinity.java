package dev.packtable.bench.usage;

import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;

/** Moves running processes between CPUs. */
public final class CpuAffinity {
    /** taskset fails if a thread of the process exits while it runs. */
    private static final int MAX_ATTEMPTS = 20;

    /** A thread that starts during one pass can inherit the old CPUs. */
    private static final int PASS_COUNT = 2;

    private CpuAffinity() {}

    /** Pins every thread of the process to {@code cpuList}, in the syntax of taskset. */
    public static void pinProcess(long pid, String cpuList) throws IOException {
        Subprocess taskset = Subprocess.of("taskset", "--all-tasks", "--cpu-list", "--pid", cpuList, pid);
        int passCount = 0;
        for (int attempt = 1; passCount < PASS_COUNT; attempt++) {
            Subprocess.Result result = taskset.runUnchecked(new byte[0]);
            if (result.exitCode() == 0) {
                passCount++;
            } else if (attempt >= MAX_ATTEMPTS) {
                throw new IOException("cannot pin process " + pid + " to CPUs " + cpuList + ": " + result.error());
            }
        }
    }
}
