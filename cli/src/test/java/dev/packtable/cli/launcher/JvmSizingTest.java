package dev.packtable.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cli.support.CommandException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JvmSizingTest {
    /** The kernel keeps some of a machine's nominal 64 GiB for itself. */
    private static final Machine MACHINE = new Machine(62L << 30, 32);

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void fits260NodesInAbout200MiBEach(int largeFrontendCount) {
        JvmSizing sizing = JvmSizing.compute(MACHINE, 60, 200, largeFrontendCount, null);

        assertThat(sizing.frontend().maxHeapBytes()).isBetween(64L << 20, 128L << 20);
        assertThat(sizing.storageNode().expectedHeapBytes()).isBetween(48L << 20, 96L << 20);
        assertThat(sizing.frontend().listOptions()).contains("-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2");
    }

    @Test
    void largeFrontendsTakeTheirHeapFromTheOtherNodes() {
        JvmSizing sizing = JvmSizing.compute(MACHINE, 60, 200, 2, null);

        assertThat(sizing.largeFrontend().listOptions()).contains("-Xmx2048m", "-XX:ActiveProcessorCount=32");
        assertThat(sizing.frontend().maxHeapBytes())
                .isLessThan(
                        JvmSizing.compute(MACHINE, 60, 200, 0, null).frontend().maxHeapBytes());
    }

    @Test
    void gives14NodesAllCoresAndHeapForLargeImports() {
        JvmSizing sizing = JvmSizing.compute(MACHINE, 6, 8, 0, null);

        assertThat(sizing.frontend().maxHeapBytes()).isGreaterThan(3L << 30);
        assertThat(8 * sizing.frontend().maxHeapBytes()
                        + 6 * 2 * sizing.storageNode().maxHeapBytes())
                .isLessThan(MACHINE.memoryBytes());
        assertThat(sizing.frontend().processorCount()).isEqualTo(32);
    }

    @Test
    void usesRequestedFrontendHeap() {
        assertThat(JvmSizing.compute(MACHINE, 3, 2, 0, 512L << 20).frontend().listOptions())
                .contains("-Xmx512m");
    }

    @Test
    void reservesQuarterOfG1HeapForEvacuation() {
        assertThat(JvmSizing.compute(MACHINE, 6, 8, 0, 3L << 30).frontend().listOptions())
                .contains("-XX:G1ReservePercent=25")
                .doesNotContain("-XX:+UseSerialGC");
    }

    @Test
    void refusesClusterThatDoesNotFit() {
        Machine machine = new Machine(16L << 30, 8);

        assertThatThrownBy(() -> JvmSizing.compute(machine, 60, 200, 0, null))
                .isInstanceOf(CommandException.class)
                .hasMessageContainingAll("260 nodes need", "this machine has 16 GiB", "at most 81 nodes");
        assertThatThrownBy(() -> JvmSizing.compute(machine, 3, 9, 8, null))
                .hasMessageContaining("fewer --large-frontends");
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 2})
    void refusesLargeFrontendCountOutOfRange(int largeFrontendCount) {
        assertThatThrownBy(() -> JvmSizing.compute(MACHINE, 3, 2, largeFrontendCount, null))
                .hasMessage("--large-frontends must be from 0 to 1, got " + largeFrontendCount);
    }
}
