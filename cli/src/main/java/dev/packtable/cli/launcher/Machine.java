package dev.packtable.cli.launcher;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The resources that a local cluster shares. In a container, they are the container's limits. */
record Machine(long memoryBytes, int coreCount) {
    static Machine detect() {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return new Machine(system.getTotalMemorySize(), system.getAvailableProcessors());
    }
}
