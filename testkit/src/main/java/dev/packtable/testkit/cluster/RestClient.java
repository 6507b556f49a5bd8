package dev.packtable.testkit.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.packtable.testkit.client.Endpoint;
import dev.packtable.testkit.client.HttpConnection;
import dev.packtable.testkit.client.RefusedException;
import dev.packtable.testkit.pack.ObjectFormat;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.jspecify.annotations.Nullable;

/**
 * The REST, health and metrics endpoints of one node. Thread-safe. Each call is one request on a new connection, and
 * throws {@link RefusedException} if the status is not 2xx.
 */
public record RestClient(Endpoint endpoint) {
    private static final String REPOSITORIES = "/api/v1/repositories";
    private static final ObjectMapper JSON = new ObjectMapper();

    public void createRepository(String name) throws IOException {
        Map<String, String> fields = new HashMap<>(ObjectFormat.CREATION_FIELDS);
        fields.put("name", name);
        sendRequest("POST", REPOSITORIES, fields);
    }

    public void forkRepository(String parent, String name) throws IOException {
        sendRequest("POST", REPOSITORIES, Map.of("name", name, "fork_of", parent));
    }

    public JsonNode getRepository(String name) throws IOException {
        return JSON.readTree(sendRequest("GET", REPOSITORIES + "/" + name, null));
    }

    public long getStoredBytes(String name) throws IOException {
        return getRepository(name).requiredAt("/pool/stored_bytes").asLong();
    }

    public void updateRepository(String name, Map<String, ?> settings) throws IOException {
        sendRequest("PATCH", REPOSITORIES + "/" + name, settings);
    }

    public void deleteRepository(String name) throws IOException {
        sendRequest("DELETE", REPOSITORIES + "/" + name, null);
    }

    /** Returns the report when the tasks are done. */
    public JsonNode runMaintenance(String name, String... tasks) throws IOException {
        return JSON.readTree(sendRequest("POST", REPOSITORIES + "/" + name + "/-/maintenance", Map.of("tasks", tasks)));
    }

    public boolean isAlive() {
        return isSuccessful("/healthz");
    }

    public boolean isReady() {
        return isSuccessful("/readyz");
    }

    private boolean isSuccessful(String path) {
        try {
            sendRequest("GET", path, null);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** Returns each Prometheus metric by name, summed over its labels. */
    public Map<String, Double> readMetrics() throws IOException {
        return sendRequest("GET", "/metrics", null)
                .lines()
                .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                .collect(Collectors.toMap(
                        line -> line.split("[{ ]", 2)[0],
                        line -> Double.parseDouble(
                                line.substring(line.lastIndexOf(' ') + 1).replace("Inf", "Infinity")),
                        Double::sum));
    }

    /** Sends {@code body} as JSON, and returns the response body. */
    public String sendRequest(String method, String path, @Nullable Object body) throws IOException {
        HttpEntity entity =
                body == null ? null : new ByteArrayEntity(JSON.writeValueAsBytes(body), ContentType.APPLICATION_JSON);
        try (HttpConnection connection = new HttpConnection(endpoint)) {
            return new String(
                    connection.sendRequest(method, path, Map.of(), entity).readAllBytes(), UTF_8);
        }
    }
}
