package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.StaticPack;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** Asks one repository for every static pack that any clone of the run was offered. Each must be exact, or absent. */
final class OldStaticPackOperation extends Operation {
    OldStaticPackOperation(ClientContext context, RepositoryName name) {
        super(context, name);
    }

    @Override
    void execute(RepositoryStore store) throws IOException {
        Snapshot snapshot = openSnapshot(store, name);
        for (StaticPackOffer offer : context.staticPacksByName().values()) {
            StaticPack pack = offer.findPack(snapshot).orElse(null);
            if (pack == null) {
                continue;
            }
            try {
                ByteArrayOutputStream output = new ByteArrayOutputStream();
                pack.writeRange(output, 0, pack.getSizeBytes());
                offer.checkPack(context, output.toByteArray());
            } catch (StaleSnapshotException _) {
                checkInvariant(
                        offer.findPack(snapshot).isEmpty(), "the unreadable static pack %s is still served", offer);
            }
        }
    }
}
