package dev.packtable.frontend.api;

import dev.packtable.frontend.admission.RateLimits.Scope;
import dev.packtable.frontend.request.Json;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.frontend.request.Usage;
import dev.packtable.frontend.usage.Limit;
import dev.packtable.frontend.usage.UsageService;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.Repository;
import dev.packtable.table.UnavailableException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The usage of subjects and repositories, and their rate limits. Each call needs admin permission on {@code *}. */
record UsageEndpoints(UsageService service) {
    private static final int MAX_SUBJECT_LENGTH = 255;
    private static final int MAX_REQUESTS_PER_SECOND = 1_000_000_000;

    record EntryJson(String key, long requestCount, long refusalCount, double cpuSeconds, long sentBytes) {
        static EntryJson from(Map.Entry<String, Usage> entry) {
            Usage usage = entry.getValue();
            return new EntryJson(
                    entry.getKey(),
                    usage.requestCount(),
                    usage.refusalCount(),
                    usage.cpuNanos() / 1e9,
                    usage.sentBytes());
        }
    }

    record LimitBody(@Nullable Double requestsPerSecond) {}

    record LimitJson(Number requestsPerSecond) {}

    record ListedLimitJson(String key, Number requestsPerSecond) {}

    void getUsage(ApiCall call) throws IOException {
        call.grant().requireClusterAdmin();
        Scope scope = switch (call.exchange().getQueryParameter("by", "subject")) {
            case "subject" -> Scope.SUBJECT;
            case "repository" -> Scope.REPOSITORY;
            default -> throw new InvalidRequestException("by must be subject or repository");
        };
        List<EntryJson> entries = service.getReports().readClusterReport().listEntries(scope).stream()
                .map(EntryJson::from)
                .toList();
        call.sendJson(Map.of("entries", entries));
    }

    void listLimits(ApiCall call, Scope scope) throws IOException {
        call.grant().requireClusterAdmin();
        List<Limit> limits = service.getLimitStore()
                .listLimits(scope, Latin1Strings.toText(call.getPagePosition()), call.getPageSize() + 1);
        call.sendJson(Page.collect(limits.stream(), call.getPageSize(), limit -> Latin1Strings.fromText(limit.key()))
                .toJson("limits", limit -> new ListedLimitJson(limit.key(), toNumber(limit))));
    }

    void getLimit(ApiCall call, Scope scope) throws IOException {
        Limit limit = service.getLimitStore()
                .findLimit(scope, authorizeKey(call, scope))
                .orElseThrow(UsageEndpoints::createNotFound);
        call.sendJson(new LimitJson(toNumber(limit)));
    }

    void putLimit(ApiCall call, Scope scope) throws IOException {
        String key = authorizeKey(call, scope);
        double rate = Json.requireField(call.readBody(LimitBody.class).requestsPerSecond(), "requests_per_second");
        if (Double.isNaN(rate) || rate < 0 || rate > MAX_REQUESTS_PER_SECOND) {
            throw new InvalidRequestException("requests_per_second must be from 0 to " + MAX_REQUESTS_PER_SECOND);
        }
        Limit limit = new Limit(scope, key, rate);
        service.getLimitStore().putLimit(limit);
        applyChange();
        call.sendJson(new LimitJson(toNumber(limit)));
    }

    void deleteLimit(ApiCall call, Scope scope) {
        if (!service.getLimitStore().deleteLimit(scope, authorizeKey(call, scope))) {
            throw createNotFound();
        }
        applyChange();
        call.exchange().setStatus(HttpResponseStatus.NO_CONTENT.code());
    }

    private void applyChange() {
        try {
            service.getRateLimits().reloadLimits();
        } catch (UnavailableException _) {
            // The change is stored, so the next round applies it, as on the other front ends.
        }
    }

    private static String authorizeKey(ApiCall call, Scope scope) {
        call.grant().requireClusterAdmin();
        if (scope == Scope.REPOSITORY) {
            String id = call.exchange().getPathParameter("id");
            if (!Repository.isValidId(id)) {
                throw new InvalidRequestException("id must be a repository's ID: 32 lower-case hexadecimal digits");
            }
            return id;
        }
        String bytes = call.exchange().getPathParameter("subject");
        String subject = Latin1Strings.toText(bytes);
        if (!Latin1Strings.isUtf8(bytes) || subject.length() > MAX_SUBJECT_LENGTH) {
            throw new InvalidRequestException("subject must have 1 to " + MAX_SUBJECT_LENGTH + " characters of UTF-8");
        }
        return subject;
    }

    /** A whole number has no fraction in JSON, so a client can parse it as an integer. */
    private static Number toNumber(Limit limit) {
        double rate = limit.requestsPerSecond();
        if (rate == Math.rint(rate)) {
            return (long) rate;
        }
        return rate;
    }

    private static ProblemException createNotFound() {
        return new ProblemException(Problem.NOT_FOUND, "limit not found");
    }
}
