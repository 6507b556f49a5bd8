package dev.packtable.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.RequestException;
import dev.packtable.cli.transfer.Jobs;
import dev.packtable.frontend.request.Problem;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * All changes of pools from a cursor up to the start of their read.
 *
 * @param movedPoolIds those of {@code poolIds} that a detach has left or entered
 */
record PoolChanges(Set<String> poolIds, Set<String> movedPoolIds, String nextCursor) {
    /** A fault delays some changes if this many consecutive pages have none, but have more. */
    private static final int MAX_EMPTY_PAGE_COUNT = 3;

    /** Returns nothing before cluster version 4. */
    static Optional<String> findEndCursor(ApiClient api) throws IOException, InterruptedException {
        return findPage(api, "now").map(page -> page.required("next_cursor").asText());
    }

    /** Returns nothing if {@code cursor} is no longer valid, or if a fault delays some changes. */
    static Optional<PoolChanges> read(ApiClient api, Jobs jobs, String cursor)
            throws IOException, InterruptedException {
        Set<String> poolIds = new TreeSet<>();
        Set<String> movedPoolIds = new TreeSet<>();
        String nextCursor = cursor;
        for (int emptyPageCount = 0; emptyPageCount < MAX_EMPTY_PAGE_COUNT; ) {
            String pageCursor = nextCursor;
            JsonNode page = jobs.runJob(() -> findPage(api, pageCursor)).orElse(null);
            if (page == null) {
                break;
            }
            for (JsonNode change : page.required("changes")) {
                poolIds.add(change.required("pool_id").asText());
                if (change.required("moved").asBoolean()) {
                    movedPoolIds.add(change.required("pool_id").asText());
                }
            }
            nextCursor = page.required("next_cursor").asText();
            if (!page.required("has_more").asBoolean()) {
                return Optional.of(new PoolChanges(poolIds, movedPoolIds, nextCursor));
            }
            emptyPageCount = page.required("changes").isEmpty() ? emptyPageCount + 1 : 0;
        }
        return Optional.empty();
    }

    private static Optional<JsonNode> findPage(ApiClient api, String cursor) throws IOException, InterruptedException {
        try {
            return api.callUnlessAbsent(
                    "GET", "/pool-changes?page_size=1000&cursor=" + URLEncoder.encode(cursor, UTF_8));
        } catch (RequestException e) {
            if (!e.isProblem(Problem.BAD_REQUEST)) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
