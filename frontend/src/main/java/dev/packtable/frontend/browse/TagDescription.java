package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.packtable.store.ObjectId;
import dev.packtable.store.Ref;
import dev.packtable.store.RequestMemory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.util.RawParseUtils;

/**
 * Names a commit after its nearest tag, as {@code git describe} does.
 *
 * @param placeholder has the options, as in {@code (describe:tags=true,abbrev=8,match=v*,exclude=*-rc*)}
 */
record TagDescription(RepositoryBrowser browser, String placeholder) {
    private static final int MAX_CANDIDATE_COUNT = 10;
    private static final long TAG_OVERHEAD_BYTES = 250;
    private static final Pattern NAME_HEADER = Pattern.compile("\ntag ([^\n]*)");

    /** {@code isRenamed} holds if the {@code name} in the tag object is not that of its ref. */
    private record Candidate(String name, boolean isRenamed, long epochSeconds) {}

    /** Returns an empty string if the commit reaches no selected tag. */
    String describeCommit(ObjectId commitId) {
        Map<ObjectId, List<Ref>> tags = listTags();
        Optional<Map.Entry<ObjectId, Integer>> nearest = tags.containsKey(commitId)
                ? Optional.of(Map.entry(commitId, 0))
                : findNearest(Ancestry.read(browser, commitId), tags.keySet());
        if (nearest.isEmpty()) {
            return "";
        }
        Candidate tag = selectTag(requireNonNull(tags.get(nearest.get().getKey())));
        int distance = nearest.get().getValue();
        Optional<Integer> length = streamOptions("abbrev")
                .filter(value -> value.matches("[0-9]{1,2}"))
                .map(Integer::parseInt)
                .findFirst();
        if (!tag.isRenamed() && (distance == 0 || length.equals(Optional.of(0)))) {
            return tag.name();
        }
        String id = commitId.name();
        return tag.name() + "-" + distance + "-g"
                + length.map(digitCount ->
                                digitCount == 0 ? id : id.substring(0, Math.clamp(digitCount, 4, id.length())))
                        .orElseGet(() -> browser.getHistory().abbreviateId(commitId));
    }

    /** Returns one of {@code taggedIds} with its distance. */
    private static Optional<Map.Entry<ObjectId, Integer>> findNearest(Ancestry ancestry, Set<ObjectId> taggedIds) {
        return ancestry.streamNewest(taggedIds, Math.min(taggedIds.size(), MAX_CANDIDATE_COUNT))
                .map(tagged -> Map.entry(tagged, ancestry.countCommitsSince(tagged)))
                .min(Map.Entry.comparingByValue());
    }

    /** Of the tags of one commit, selects the newest annotated one. The first name wins a tie. */
    private Candidate selectTag(List<Ref> tags) {
        browser.prefetchObjects(tags.stream().map(Ref::id));
        return tags.stream()
                .map(this::readCandidate)
                .reduce((first, next) -> next.epochSeconds() > first.epochSeconds() ? next : first)
                .orElseThrow();
    }

    private Candidate readCandidate(Ref ref) {
        String refName = ref.name().substring(Constants.R_TAGS.length());
        if (ref.peeledId() == null) {
            return new Candidate(refName, /* isRenamed= */ false, Long.MIN_VALUE);
        }
        byte[] content = browser.getReader().readContent(browser.getObject(ref.id()));
        Matcher header = NAME_HEADER.matcher(new String(content, ISO_8859_1));
        String name = header.find() ? header.group(1) : refName;
        int taggerOffset = RawParseUtils.tagger(content, 0);
        PersonIdent tagger = taggerOffset < 0 ? null : RawParseUtils.parsePersonIdent(content, taggerOffset);
        return new Candidate(
                name,
                !name.equals(refName),
                tagger == null ? 0 : tagger.getWhenAsInstant().getEpochSecond());
    }

    /** Returns the selected tags by commit, in name order. */
    private Map<ObjectId, List<Ref>> listTags() {
        boolean includesLightweight = streamOptions("tags").anyMatch(value -> value.matches("|true|yes|on|1"));
        List<GlobPattern> included =
                streamOptions("match").map(GlobPattern::forRefName).toList();
        List<GlobPattern> excluded =
                streamOptions("exclude").map(GlobPattern::forRefName).toList();
        Map<ObjectId, List<Ref>> tags = new HashMap<>();
        browser.getRefs().streamRefs(Constants.R_TAGS, "").forEach(tag -> {
            String name = tag.name().substring(Constants.R_TAGS.length());
            Predicate<GlobPattern> matchesName = pattern -> pattern.matchesRefName(name);
            if ((included.isEmpty() || included.stream().anyMatch(matchesName))
                    && excluded.stream().noneMatch(matchesName)
                    && (includesLightweight || tag.peeledId() != null)) {
                RequestMemory.reserveMemory(TAG_OVERHEAD_BYTES + name.length());
                tags.computeIfAbsent(requireNonNullElse(tag.peeledId(), tag.id()), _ -> new ArrayList<>(1))
                        .add(tag);
            }
        });
        return tags;
    }

    private Stream<String> streamOptions(String name) {
        return Pattern.compile("[:,]" + name + "(?:=|(?=[,)]))([^,)]*)")
                .matcher(placeholder)
                .results()
                .map(option -> option.group(1));
    }
}
