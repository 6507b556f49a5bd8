package dev.packtable.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.frontend.admission.RateLimits.Scope;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The usage and limit calls of the REST API. Thread-safe. */
public final class UsageClient {
    private final ApiClient api;

    public UsageClient(Endpoint endpoint) throws IOException {
        api = new ApiClient(endpoint);
    }

    public JsonNode getUsage(Scope scope) throws IOException, InterruptedException {
        return api.call("GET", "/usage?by=" + scope.name().toLowerCase(Locale.ROOT), null);
    }

    public List<JsonNode> listLimits(Scope scope) throws IOException, InterruptedException {
        return api.listItems(getLimitsPath(scope), "limits");
    }

    public void setLimit(Scope scope, String key, double requestsPerSecond) throws IOException, InterruptedException {
        api.call("PUT", getLimitPath(scope, key), Map.of("requests_per_second", requestsPerSecond));
    }

    public void deleteLimit(Scope scope, String key) throws IOException, InterruptedException {
        api.call("DELETE", getLimitPath(scope, key), null);
    }

    private static String getLimitsPath(Scope scope) {
        return scope == Scope.SUBJECT ? "/limits/subjects" : "/limits/repositories";
    }

    /** In a path, unlike in a form, a plus sign is no space. */
    private static String getLimitPath(Scope scope, String key) {
        return getLimitsPath(scope) + "/" + URLEncoder.encode(key, UTF_8).replace("+", "%20");
    }
}
