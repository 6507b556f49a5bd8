package dev.packtable.frontend.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class ZoneRegistryTest {
    private final InMemoryMetadataTable table = new InMemoryMetadataTable();
    private final Registration own = new Registration("192.0.2.1", 7400, "own", "secret", null);
    private final Registration peer = new Registration("192.0.2.2", 7400, "peer", "secret", "00");
    private final ZoneRegistry ownRegistry = new ZoneRegistry(table, "a", "own");
    private final ZoneRegistry peerRegistry = new ZoneRegistry(table, "a", "peer");

    @Test
    void keepsRenewedRegistrationAndDeletesAbandonedOne() throws IOException {
        for (int i = 0; i < 3 * ZoneRegistry.REFRESHES_UNTIL_EXPIRY; i++) {
            peerRegistry.refresh(peer);
            assertThat(ownRegistry.refresh(own)).containsExactly(peer);
        }
        for (int i = 1; i < ZoneRegistry.REFRESHES_UNTIL_EXPIRY; i++) {
            assertThat(ownRegistry.refresh(own)).containsExactly(peer);
        }

        assertThat(ownRegistry.refresh(own)).isEmpty();
    }

    @Test
    void listsOnlyOtherAddressesOfSameZone() throws IOException {
        new ZoneRegistry(table, "b", "peer").refresh(peer);
        new ZoneRegistry(table, "a", "old").refresh(new Registration(own.host(), own.port(), "old", "secret", null));
        peerRegistry.refresh(peer);
        peerRegistry.deregister();

        assertThat(ownRegistry.refresh(own)).isEmpty();
    }
}
