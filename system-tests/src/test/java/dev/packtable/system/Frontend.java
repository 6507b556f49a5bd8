package dev.packtable.system;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.Endpoint;
import dev.packtable.cli.support.HttpClients;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.RepositoryName;
import dev.packtable.testkit.pack.ObjectFormat;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One front end, as its administrator sees it. */
final class Frontend {
    private final Endpoint endpoint;
    private final ApiClient api;
    private final HttpClient client;

    Frontend(Endpoint endpoint) throws IOException {
        this.endpoint = endpoint;
        this.api = new ApiClient(endpoint);
        this.client = HttpClients.create(endpoint.caFile());
    }

    Endpoint getEndpoint() {
        return endpoint;
    }

    ApiClient getApi() {
        return api;
    }

    /** Returns a URL with the admin token as its password. */
    String getGitUrl(RepositoryName name) {
        return getGitUrl(name, endpoint.token());
    }

    String getGitUrl(RepositoryName name, String token) {
        return endpoint.getGitUrl(name).replace("://", "://git:" + token + "@");
    }

    RepositoryName createRepository() throws IOException, InterruptedException {
        return createFork(null);
    }

    RepositoryName createFork(@Nullable RepositoryName parent) throws IOException, InterruptedException {
        RepositoryName name = TestCluster.generateName();
        api.createRepository(name, parent, parent == null ? ObjectFormat.CREATION_FIELDS : Map.of());
        return name;
    }

    JsonNode runMaintenance(RepositoryName name, MaintenanceTask... tasks) throws IOException, InterruptedException {
        return api.runMaintenance(name, List.of(tasks), ProgressListener.NONE);
    }

    long getPoolObjectCount(RepositoryName name) throws IOException, InterruptedException {
        return api.getRepository(name).requiredAt("/pool/object_count").asLong();
    }

    /** Returns the sum of a metric's series, of which there must be at least one. */
    double readMetric(String name) throws IOException, InterruptedException {
        return send(createRequest("/metrics"), BodyHandlers.ofLines())
                .body()
                .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
                .map(line -> Double.valueOf(line.substring(line.lastIndexOf(' ') + 1)))
                .reduce(Double::sum)
                .orElseThrow(() -> new AssertionError("no metric is named " + name));
    }

    HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(endpoint.url().resolve(path))
                .header("Authorization", "Bearer " + endpoint.token());
    }

    <T> HttpResponse<T> send(HttpRequest.Builder request, HttpResponse.BodyHandler<T> handler)
            throws IOException, InterruptedException {
        return client.send(request.build(), handler);
    }
}
