package dev.packtable.cli.transfer;

import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.RequestException;
import dev.packtable.cli.client.TransferRecord;
import dev.packtable.cli.support.CommandException;
import dev.packtable.frontend.request.Problem;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Lists all repositories. A listing by name misses one that is renamed from an unread page to a read one, so this adds the
 * renames from the event feed. Not thread-safe.
 */
public final class RepositoryLister {
    /** Where the last command started, so that only the first one reads all retained events. */
    record FeedPosition(String cursor) {}

    private final ApiClient api;
    private final Map<String, RepositoryName> updatedNameById = new HashMap<>();

    /** Null if the feed is not used. */
    private @Nullable String cursor;

    private RepositoryLister(ApiClient api, @Nullable String cursor) {
        this.api = api;
        this.cursor = cursor;
    }

    /** Uses the feed if the token may read it. */
    public static RepositoryLister open(ApiClient api) throws IOException, InterruptedException {
        try {
            return openWithFeed(api);
        } catch (RequestException e) {
            if (!e.isProblem(Problem.FORBIDDEN)) {
                throw e;
            }
            return openWithoutFeed(api);
        }
    }

    public static RepositoryLister openWithoutFeed(ApiClient api) {
        return new RepositoryLister(api, null);
    }

    private static RepositoryLister openWithFeed(ApiClient api) throws IOException, InterruptedException {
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
            position.writeValue(new FeedPosition(Objects.requireNonNull(lister.cursor)));
        } catch (RequestException e) {
            // The position of a concurrent command is as good.
            if (!e.isProblem(Problem.CONFLICT)) {
                throw e;
            }
        }
        return lister;
    }

    /** Returns every repository that has a name with {@code prefix} throughout the call. A name may be outdated. */
    public Map<String, RepositoryName> listNamesById(String prefix) throws IOException, InterruptedException {
        return listNamesById(prefix, (_, reason) -> {
            throw new CommandException(reason);
        });
    }

    /** Passes each repository that is omitted because another one has its ID to {@code onOmission}, with the reason. */
    public Map<String, RepositoryName> listNamesById(String prefix, BiConsumer<RepositoryName, String> onOmission)
            throws IOException, InterruptedException {
        LiveRepositories live = LiveRepositories.read(api, prefix);
        Map<String, RepositoryName> nameById = live.nameById();
        for (Map.Entry<RepositoryName, String> omitted : live.idByOmittedName().entrySet()) {
            RepositoryName name = omitted.getKey();
            String id = omitted.getValue();
            RepositoryName otherName = Objects.requireNonNull(nameById.get(id));
            // A repository that is being renamed is listed twice too, but has one name at a time.
            if (hasId(name, id) && hasId(otherName, id) && hasId(name, id)) {
                onOmission.accept(
                        name,
                        "repositories " + name + " and " + otherName
                                + " have the same ID; replace one with a fork of it");
            }
        }
        readNewEvents();
        nameById.putAll(updatedNameById);
        nameById.values().removeIf(name -> name.isStaging() || !name.value().startsWith(prefix));
        updatedNameById.clear();
        return nameById;
    }

    private boolean hasId(RepositoryName name, String id) throws IOException, InterruptedException {
        return api.findRepository(name).map(ApiClient::getId).equals(Optional.of(id));
    }

    private void readNewEvents() throws IOException, InterruptedException {
        if (cursor == null) {
            return;
        }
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
