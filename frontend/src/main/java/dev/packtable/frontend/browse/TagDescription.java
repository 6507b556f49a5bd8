package dev.packtable.frontend.browse;

import dev.packtable.store.History;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Names a commit after its nearest tag, as {@code git describe} does.
 *
 * @param placeholder has the options, as in {@code (describe:tags=true,abbrev=8,match=v*,exclude=*-rc*)}
 */
record TagDescription(RepositoryBrowser browser, String placeholder) {
    private static final int MAX_CANDIDATE_COUNT = 10;

    /** Returns an empty string if the commit reaches no selected tag. */
    String describeCommit(ObjectId commitId) {
        History history = browser.getHistory();
        Map<ObjectId, String> names = listTagNames();
        Optional<Map.Entry<ObjectId, Integer>> nearest = history.streamCommits(commitId, null, "")
                .filter(names::containsKey)
                .limit(names.containsKey(commitId) ? 1 : Math.min(names.size(), MAX_CANDIDATE_COUNT))
                .map(tagged -> Map.entry(tagged, history.countCommits(commitId, tagged)))
                .min(Map.Entry.comparingByValue());
        if (nearest.isEmpty()) {
            return "";
        }
        String abbreviation = streamOptions("abbrev")
                .filter(value -> value.matches("[0-9]{1,2}"))
                .map(Integer::parseInt)
                .findFirst()
                .map(length -> length == 0
                        ? ""
                        : commitId.name()
                                .substring(
                                        0, Math.clamp(length, 4, commitId.name().length())))
                .orElseGet(() -> history.abbreviateId(commitId));
        int distance = nearest.get().getValue();
        return names.get(nearest.get().getKey())
                + (distance == 0 || abbreviation.isEmpty() ? "" : "-" + distance + "-g" + abbreviation);
    }

    /** Returns the selected tags by commit. An annotated tag precedes a lightweight one. */
    private Map<ObjectId, String> listTagNames() {
        boolean includesLightweight = streamOptions("tags").anyMatch(value -> value.matches("|true|yes|on|1"));
        List<GlobPattern> included =
                streamOptions("match").map(GlobPattern::forRefName).toList();
        List<GlobPattern> excluded =
                streamOptions("exclude").map(GlobPattern::forRefName).toList();
        Map<ObjectId, String> names = new HashMap<>();
        browser.getRefs().streamRefs(Constants.R_TAGS, "").forEach(tag -> {
            String name = tag.name().substring(Constants.R_TAGS.length());
            Predicate<GlobPattern> matchesName = pattern -> pattern.matchesRefName(name);
            if ((included.isEmpty() || included.stream().anyMatch(matchesName))
                    && excluded.stream().noneMatch(matchesName)) {
                if (tag.peeledId() != null) {
                    names.put(tag.peeledId(), name);
                } else if (includesLightweight) {
                    names.putIfAbsent(tag.id(), name);
                }
            }
        });
        return names;
    }

    private Stream<String> streamOptions(String name) {
        return Pattern.compile("[:,]" + name + "(?:=|(?=[,)]))([^,)]*)")
                .matcher(placeholder)
                .results()
                .map(option -> option.group(1));
    }
}
