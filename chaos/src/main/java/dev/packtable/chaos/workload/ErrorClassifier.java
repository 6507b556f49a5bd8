package dev.packtable.chaos.workload;

import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.client.RefusedException;
import java.io.IOException;
import java.net.ConnectException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Maps errors to outcomes. An error message that is not listed here is a violation. */
final class ErrorClassifier {
    private static final List<Map.Entry<Pattern, Outcome>> RULES = List.of(
            createRule("(?i)internal (server )?error|HTTP 500|error: 500", Outcome.INTERNAL_ERROR),
            createRule("data loss|did not send all necessary objects", Outcome.MISSING_OBJECTS),
            createRule("outcome unknown", Outcome.UNKNOWN),
            createRule(
                    "deleted during the request|pool \\S+ was deleted|"
                            + "outlasted the grace period|source repository \\S+ is not in the pool of",
                    Outcome.PREEMPTED),
            createRule("failed to get '\\w+' url .*\n.*error: 404", Outcome.PREEMPTED),
            createRule("HTTP 429|error: 429|rate limit exceeded|an operator has blocked", Outcome.LIMITED),
            createRule("HTTP 503|retry later", Outcome.REFUSED),
            createRule("repository \\S+ not found", Outcome.NOT_FOUND),
            // Protocol v2 announces SHA-1 for a missing repository, and git then sends no command.
            createRule("mismatched algorithms: client sha256; server sha1", Outcome.NOT_FOUND),
            createRule("fatal: no matching remote head", Outcome.NO_REFS),
            createRule("it has changed|is not at old_id|refname conflict|already exists|stale info", Outcome.CONFLICT),
            createRule(
                    "not our ref|missing necessary objects|unresolved deltas: base|'\\p{XDigit}{40,}' not found",
                    Outcome.UNREACHABLE),
            createRule("non-fast-forward", Outcome.NON_FAST_FORWARD));

    private ErrorClassifier() {}

    static Response classifyMessage(String message) {
        Outcome outcome = RULES.stream()
                .filter(rule -> rule.getKey().matcher(message).find())
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(Outcome.UNEXPECTED_ERROR);
        return Response.of(outcome, message);
    }

    static Response classifyException(IOException exception) {
        return switch (exception) {
            case RefusedException _ -> classifyMessage(String.valueOf(exception.getMessage()));
            case ConnectException _ -> Response.of(Outcome.REFUSED, exception.toString());
            default -> Response.of(Outcome.UNKNOWN, exception.toString());
        };
    }

    private static Map.Entry<Pattern, Outcome> createRule(String regex, Outcome outcome) {
        return Map.entry(Pattern.compile(regex), outcome);
    }
}
