package dev.packtable.store.simulation;

import dev.packtable.store.EventPage;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Reads one page of the event feed, or all that is left of it. */
final class ReadEventsOperation extends Operation {
    private final boolean readsToEnd;

    ReadEventsOperation(ClientContext context, boolean readsToEnd) {
        super(context, context.model().listNames().getFirst());
        this.readsToEnd = readsToEnd;
    }

    @Override
    List<RepositoryName> listRequiredNames() {
        return List.of();
    }

    @Override
    void execute(RepositoryStore store) {
        BooleanSupplier hasChanged = random.nextBoolean() ? store.watchEvents() : () -> true;
        boolean hasMore;
        do {
            hasMore = context.events().readPage(store, readsToEnd ? 1000 : random.nextLogUniform(1, 30));
        } while (hasMore && readsToEnd);
        // This publishes beside the consumer, which must lose nothing.
        if (hasChanged.getAsBoolean() && random.nextBoolean(0.3)) {
            var _ = store.readEvents(EventPage.END_CURSOR, 1);
        }
    }
}
