package dev.packtable.frontend.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.request.RefUpdateJson;
import dev.packtable.store.Event;
import dev.packtable.store.EventPage;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.PoolChangePage;
import dev.packtable.store.RepositoryStore;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Serves the cluster's event feed, with a long poll. */
public final class EventEndpoint {
    /** A request in which this header is {@code true} does not count as the feed's foremost reader.  */
    public static final String PASSIVE_READER_HEADER = "Packtable-Passive-Reader";

    private static final int MAX_WAIT_SECONDS = 60;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record EventJson(
            Event.Type type,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean restored,
            String repositoryId,
            String repository,
            String time,
            @Nullable String subject,
            Iterator<RefUpdateJson> updates) {
        static EventJson from(Event event) {
            // A reader that was written for release 0.3.0 knows a restore as a creation.
            boolean isRestore = event.type() == Event.Type.RESTORE;
            return new EventJson(
                    isRestore ? Event.Type.CREATE : event.type(),
                    isRestore,
                    event.repositoryId(),
                    event.name().value(),
                    event.time().toString(),
                    event.subject().isEmpty() ? null : event.subject(),
                    event.commands().stream().map(RefUpdateJson::from).iterator());
        }
    }

    record PageJson(List<EventJson> events, String nextCursor, boolean hasMore) {}

    record PoolChangeJson(String poolId, String member, String repositoryId, boolean moved) {
        static PoolChangeJson from(PoolChangePage.Change change) {
            return new PoolChangeJson(
                    HexFormat.of().toHexDigits(change.poolId()),
                    HexFormat.of().toHexDigits(change.memberKey()),
                    change.repositoryId(),
                    change.isMove());
        }
    }

    record PoolChangePageJson(List<PoolChangeJson> changes, String nextCursor, boolean hasMore) {}

    private final RepositoryStore store;

    EventEndpoint(RepositoryStore store) {
        this.store = store;
    }

    void readEvents(ApiCall call) throws IOException {
        call.grant().requireClusterAdmin();
        String waitSeconds = call.exchange().getQueryParameter("wait_seconds", "0");
        if (!waitSeconds.matches("[0-9]{1,9}")) {
            throw new InvalidRequestException("wait_seconds must be a whole number, 0 or more");
        }
        long deadlineNanos =
                System.nanoTime() + TimeUnit.SECONDS.toNanos(Math.min(MAX_WAIT_SECONDS, Integer.parseInt(waitSeconds)));
        boolean isPassive = Boolean.parseBoolean(call.exchange().getHeader(PASSIVE_READER_HEADER));
        String cursor = call.exchange().getQueryParameter("cursor", "");
        EventPage page = store.readEvents(cursor, call.getPageSize(), isPassive);
        BooleanSupplier hasChanged = () -> true;
        while (page.events().isEmpty()
                && !cursor.equals(EventPage.END_CURSOR)
                && System.nanoTime() - deadlineNanos < 0) {
            call.permit().releaseSlot();
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            // This throws once the client has disconnected.
            call.permit().acquireSlot(Workload.SMALL);
            if (page.hasMore() || hasChanged.getAsBoolean()) {
                hasChanged = store.watchEvents();
                page = store.readEvents(page.nextCursor(), call.getPageSize(), isPassive);
            }
        }
        call.sendJson(
                new PageJson(page.events().stream().map(EventJson::from).toList(), page.nextCursor(), page.hasMore()));
    }

    void readPoolChanges(ApiCall call) throws IOException {
        call.grant().requireClusterAdmin();
        PoolChangePage page = store.readPoolChanges(
                call.exchange().getQueryParameter("cursor", EventPage.END_CURSOR), call.getPageSize());
        call.sendJson(new PoolChangePageJson(
                page.changes().stream().map(PoolChangeJson::from).toList(), page.nextCursor(), page.hasMore()));
    }
}
