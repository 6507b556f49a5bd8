package dev.packtable.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.RequestException;
import dev.packtable.cli.transfer.Jobs;
import dev.packtable.frontend.request.Problem;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * All changes of pools from a cursor up to the start of their read.
 *
 * @param repositoryIdByKeyByPoolId the changed members of each changed pool
 * @param movedPoolIds those pools that a detach has left or entered
 */
record PoolChanges(
        Map<String, Map<String, String>> repositoryIdByKeyByPoolId, Set<String> movedPoolIds, String nextCursor) {
    /** A fault delays some changes if this many consecutive pages have none, but have more. */
    private static final int MAX_EMPTY_PAGE_COUNT = 3;

    /** Returns nothing before cluster version 4. */
    static Optional<String> findEndCursor(ApiClient api) throws IOException, InterruptedException {
        return findPage(api, "now").map(page -> page.required("next_cursor").asText());
    }

    /** Returns nothing if {@code cursor} is no longer valid, or if a fault delays some changes. */
    static Optional<PoolChanges> read(ApiClient api, Jobs jobs, String cursor)
            throws IOException, InterruptedException {
        Map<String, Map<String, String>> membersByPoolId = new TreeMap<>();
        Set<String> movedPoolIds = new TreeSet<>();
        String nextCursor = cursor;
        for (int emptyPageCount = 0; emptyPageCount < MAX_EMPTY_PAGE_COUNT; ) {
            String pageCursor = nextCursor;
            JsonNode page = jobs.runJob(() -> findPage(api, pageCursor)).orElse(null);
            if (page == null) {
                break;
            }
            for (JsonNode change : page.required("changes")) {
                membersByPoolId
                        .computeIfAbsent(change.required("pool_id").asText(), _ -> new TreeMap<>())
                        .put(
                                change.required("member").asText(),
                                change.required("repository_id").asText());
                if (change.required("moved").asBoolean()) {
                    movedPoolIds.add(change.required("pool_id").asText());
                }
            }
            nextCursor = page.required("next_cursor").asText();
            if (!page.required("has_more").asBoolean()) {
                return Optional.of(new PoolChanges(membersByPoolId, movedPoolIds, nextCursor));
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
