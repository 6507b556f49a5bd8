package dev.packtable.cli.backup;

import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.RequestException;
import dev.packtable.cli.client.TransferRecord;
import dev.packtable.cli.transfer.LiveRepositories;
import dev.packtable.frontend.request.Problem;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Lists all repositories. A listing by name misses one that is renamed from an unread page to a read one, so this adds the
 * renames from the event feed. Not thread-safe.
 */
final class RepositoryLister {
    /** Where the last backup started, so that only the first one reads all retained events. */
    record FeedPosition(String cursor) {}

    private final ApiClient api;
    private final Map<String, RepositoryName> updatedNameById = new HashMap<>();
    private String cursor;

    private RepositoryLister(ApiClient api, String cursor) {
        this.api = api;
        this.cursor = cursor;
    }

    static RepositoryLister open(ApiClient api) throws IOException, InterruptedException {
        TransferRecord<FeedPosition> position = TransferRecord.read(api, "backup-feed-position", FeedPosition.class);
        RepositoryLister lister = new RepositoryLister(
                api, position.findValue().map(FeedPosition::cursor).orElse(""));
        try {
            lister.readNewEvents();
        } catch (RequestException e) {
            if (!e.isProblem(Problem.BAD_REQUEST)) {
                throw e;
            }
            // The stored cursor has expired.
            lister.cursor = "";
            lister.readNewEvents();
        }
        lister.updatedNameById.clear();
        try {
            position.writeValue(new FeedPosition(lister.cursor));
        } catch (RequestException e) {
            // The position of a concurrent backup is as good.
            if (!e.isProblem(Problem.CONFLICT)) {
                throw e;
            }
        }
        return lister;
    }

    /** Returns every repository that exists throughout the call. A name may be outdated. */
    Map<String, RepositoryName> listNamesById() throws IOException, InterruptedException {
        Map<String, RepositoryName> nameById = LiveRepositories.read(api, "").nameById();
        readNewEvents();
        nameById.putAll(updatedNameById);
        return nameById;
    }

    private void readNewEvents() throws IOException, InterruptedException {
        cursor = api.readEvents(cursor, event -> {
            String id = event.required("repository_id").asText();
            switch (event.required("type").asText()) {
                case "update" ->
                    updatedNameById.put(
                            id, new RepositoryName(event.required("repository").asText()));
                case "delete" -> updatedNameById.remove(id);
                default -> {}
            }
        });
    }
}
