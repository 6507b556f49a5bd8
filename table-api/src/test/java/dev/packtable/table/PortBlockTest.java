package dev.packtable.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class PortBlockTest {
    @Test
    void reservedBlockIsUnavailable() {
        try (PortBlock block = PortBlock.reserveAny()) {
            assertThat(PortBlock.tryReserve(block.getBasePort())).isEmpty();
        }
    }

    @Test
    void releasedBlockIsUnavailableWhileServerListens() throws IOException {
        PortBlock block = PortBlock.reserveAny();
        try (var _ = PortBlock.listenOn(block.getPort(PortBlock.PORT_COUNT - 1))) {
            block.close();
            assertThat(PortBlock.tryReserve(block.getBasePort())).isEmpty();
        }
        PortBlock.reserveAt(block.getBasePort()).close();
    }
}
