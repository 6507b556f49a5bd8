package dev.packtable.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.support.Json;
import dev.packtable.frontend.access.TransferFence;
import dev.packtable.frontend.request.Problem;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A value that a command keeps in the cluster, and replaces by compare-and-swap. Not thread-safe. */
public final class TransferRecord<T> {
    private static final String PATH = "/transfer-records";

    private final ApiClient api;
    private final String path;
    private long version;
    private @Nullable T value;

    private TransferRecord(ApiClient api, String path) {
        this.api = api;
        this.path = path;
    }

    public static <T> TransferRecord<T> read(ApiClient api, String key, Class<T> type)
            throws IOException, InterruptedException {
        TransferRecord<T> record = new TransferRecord<>(api, PATH + "/" + key);
        api.callUnlessAbsent("GET", record.path).ifPresent(json -> {
            record.version = json.required("version").asLong();
            record.value = parseValue(json, type);
        });
        return record;
    }

    /** Returns, by key, the values whose key starts with one of {@code keyPrefixes}. */
    public static <T> Map<String, T> readAll(ApiClient api, Class<T> type, String... keyPrefixes)
            throws IOException, InterruptedException {
        Map<String, T> valueByKey = new TreeMap<>();
        for (JsonNode json : api.listItems(PATH, "records")) {
            String key = json.required("key").asText();
            if (Stream.of(keyPrefixes).anyMatch(key::startsWith)) {
                valueByKey.put(key, parseValue(json, type));
            }
        }
        return valueByKey;
    }

    public Optional<T> findValue() {
        return Optional.ofNullable(value);
    }

    /** Fails with 409 if another command has written the record since this instance read or wrote it. */
    public void writeValue(T newValue) throws IOException, InterruptedException {
        if (newValue.equals(value)) {
            return;
        }
        version = api.call("POST", path, Map.of("version", version, "value", newValue))
                .required("version")
                .asLong();
        value = newValue;
    }

    /** Fails like {@link #writeValue}, but writes nothing. */
    public void requireUnchanged() throws IOException, InterruptedException {
        long currentVersion = api.callUnlessAbsent("GET", path)
                .map(json -> json.required("version").asLong())
                .orElse(0L);
        if (currentVersion != version) {
            throw new RequestException(
                    "another command has changed the transfer record since version " + version, Problem.CONFLICT);
        }
    }

    /** Returns a client whose requests fail with 409 after the next write of this record. See {@link TransferFence}. */
    public ApiClient addFence(ApiClient client) {
        return client.withHeader(TransferFence.HEADER, path.substring(PATH.length() + 1) + ":" + version);
    }

    private static <T> T parseValue(JsonNode json, Class<T> type) {
        return Json.MAPPER.convertValue(json.required("value"), type);
    }
}
