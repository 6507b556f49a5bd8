package dev.packtable.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cli.support.CommandException;
import org.junit.jupiter.api.Test;

class JvmSizingTest {
    /** The kernel keeps some of a machine's nominal 64 GiB for itself. */
    private static final Machine MACHINE = new Machine(62L << 30, 32);

    @Test
    void fits260NodesInAbout200MiBEach() {
        JvmSizing sizing = JvmSizing.compute(MACHINE, 60, 200, null);

        assertThat(sizing.frontendHeapBytes()).isBetween(64L << 20, 128L << 20);
        assertThat(sizing.storageHeapBytes()).isBetween(48L << 20, 96L << 20);
        assertThat(sizing.listJvmOptions(Role.FRONTEND)).contains("-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2");
    }

    @Test
    void gives14NodesAllCoresAndHeapForLargeImports() {
        JvmSizing sizing = JvmSizing.compute(MACHINE, 6, 8, null);

        assertThat(sizing.frontendHeapBytes()).isGreaterThan(3L << 30);
        assertThat(8 * sizing.frontendHeapBytes() + 6 * 2 * sizing.storageHeapBytes())
                .isLessThan(MACHINE.memoryBytes());
        assertThat(sizing.processorCount()).isEqualTo(32);
    }

    @Test
    void usesRequestedFrontendHeap() {
        assertThat(JvmSizing.compute(MACHINE, 3, 2, 512L << 20).listJvmOptions(Role.FRONTEND))
                .contains("-Xmx512m");
    }

    @Test
    void refusesClusterThatDoesNotFit() {
        assertThatThrownBy(() -> JvmSizing.compute(new Machine(16L << 30, 8), 60, 200, null))
                .isInstanceOf(CommandException.class)
                .hasMessageContainingAll("260 nodes need", "this machine has 16 GiB", "at most 72 nodes");
    }
}
