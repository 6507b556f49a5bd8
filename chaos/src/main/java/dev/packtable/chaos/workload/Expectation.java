package dev.packtable.chaos.workload;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The only valid answer to a request that must change nothing. Such a request is recorded as an assertion, so the
 * checker reports any effect that it has, even if its answer was lost.
 */
record Expectation(Invariant invariant, String description, Predicate<Response> condition) {
    static Expectation expectDenial(Invariant invariant, String errorRegex) {
        Predicate<String> isExpectedError = Pattern.compile(errorRegex).asPredicate();
        return new Expectation(
                invariant,
                "the error '" + errorRegex + "'",
                response -> !response.hasSucceeded() && isExpectedError.test(response.detail()));
    }

    /** Expects a listing or a ref log that names exactly {@code refNames}. */
    static Expectation expectRefs(Invariant invariant, Set<String> refNames) {
        return new Expectation(
                invariant,
                "the refs " + refNames,
                response -> response.hasSucceeded() && refNames.equals(collectRefNames(response)));
    }

    Request.Assertion toAssertion(Request request) {
        return new Request.Assertion(invariant, description + " from " + request);
    }

    /** Returns the response of the assertion. A fault may cause a refusal instead of the expected answer. */
    Response checkResponse(Response response) {
        if (condition.test(response)) {
            return Response.of(Outcome.OK, response.detail());
        }
        return response.outcome().isUnavailable() || response.outcome() == Outcome.PREEMPTED
                ? response
                : Response.of(Outcome.UNEXPECTED_ERROR, response.toString());
    }

    private static Set<String> collectRefNames(Response response) {
        Set<String> names = new HashSet<>(response.refs().keySet());
        response.logEntries().forEach(entry -> entry.forEach(change -> names.add(change.name())));
        return names;
    }
}
