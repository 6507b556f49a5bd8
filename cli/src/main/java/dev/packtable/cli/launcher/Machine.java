package dev.packtable.cli.launcher;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** The resources that a local cluster shares. In a container, they are the container's limits. */
record Machine(long memoryBytes, int coreCount) {
    static Machine detect() {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return new Machine(system.getTotalMemorySize(), system.getAvailableProcessors());
    }

    /** A JVM that is asked for them warns if they are disabled, and does not start outside Linux. */
    static boolean hasTransparentHugePages() {
        try {
            return !Files.readString(Path.of("/sys/kernel/mm/transparent_hugepage/enabled"))
                    .contains("[never]");
        } catch (IOException _) {
            return false;
        }
    }
}
