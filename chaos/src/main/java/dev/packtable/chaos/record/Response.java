package dev.packtable.chaos.record;

import java.util.List;
import java.util.Map;

/**
 * What an operation returned.
 *
 * @param refs the result of {@link Request.ListRefs}, otherwise empty
 * @param logEntries the result of {@link Request.ReadRefLog}, {@link Request.CommitOnCurrentTip} or
 *     {@link Request.ReadCurrentTipCommits}, otherwise empty
 * @param repositoryNames the result of {@link Request.ListRepositories}, otherwise empty
 * @param events the result of {@link Request.ReadEvents}, otherwise empty
 */
public record Response(
        Outcome outcome,
        String detail,
        Map<String, String> refs,
        List<List<RefChange>> logEntries,
        List<String> repositoryNames,
        List<FeedEvent> events) {
    public static final Response OK = of(Outcome.OK, "");

    public static Response of(Outcome outcome, String detail) {
        return new Response(outcome, detail, Map.of(), List.of(), List.of(), List.of());
    }

    public static Response ofRefs(Map<String, String> refs) {
        return new Response(Outcome.OK, "", refs, List.of(), List.of(), List.of());
    }

    public static Response ofLog(List<List<RefChange>> logEntries) {
        return new Response(Outcome.OK, "", Map.of(), logEntries, List.of(), List.of());
    }

    public static Response ofRepositoryNames(List<String> names) {
        return new Response(Outcome.OK, "", Map.of(), List.of(), names, List.of());
    }

    public static Response ofEvents(List<FeedEvent> events) {
        return new Response(Outcome.OK, "", Map.of(), List.of(), List.of(), events);
    }

    public boolean hasSucceeded() {
        return outcome == Outcome.OK;
    }
}
