package dev.packtable.chaos.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.packtable.chaos.record.FeedEvent;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.cluster.RestClient;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.stream.Stream;

/** Follows the event feed with one cursor, through any front end. Not thread-safe. */
final class FeedConsumer {
    private static final ObjectMapper JSON = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    static final int MAX_PAGE_SIZE = 1000;

    /** A page can be short although more events exist, so the feed has ended only after several empty ones. */
    private static final int FINAL_EMPTY_PAGE_COUNT = 3;

    private String cursor = "";

    /** Also counts the events that {@link #readPage} does not record. */
    private int lastPageEventCount;

    /** Records the next page, without the events of repositories whose changes the history lacks. */
    Response readPage(RecordingClient client, int pageSize) {
        String path =
                "/api/v1/events?wait_seconds=1&page_size=" + pageSize + "&cursor=" + URLEncoder.encode(cursor, UTF_8);
        return client.recordCall("feed", new Request.ReadEvents(cursor), () -> {
            JsonNode page = JSON.readTree(new RestClient(client.getEndpoint()).sendRequest("GET", path, null));
            FeedEvent[] events = JSON.treeToValue(page.required("events"), FeedEvent[].class);
            cursor = page.required("next_cursor").asText();
            lastPageEventCount = events.length;
            return Response.ofEvents(Stream.of(events)
                    .filter(event -> WorkloadState.isRecorded(event.repository()))
                    .toList());
        });
    }

    /** Reads the feed to its end. No client may be changing a repository. */
    void drainFeed(Probes probes) throws IOException {
        for (int emptyPageCount = 0; emptyPageCount < FINAL_EMPTY_PAGE_COUNT; ) {
            probes.sendUntilAnswered(client -> readPage(client, MAX_PAGE_SIZE));
            emptyPageCount = lastPageEventCount == 0 ? emptyPageCount + 1 : 0;
        }
    }
}
