package dev.packtable.frontend.browse;

import static dev.packtable.frontend.browse.SimilarityScorer.MAX_SCORE;
import static dev.packtable.frontend.browse.SimilarityScorer.MIN_RENAME_SCORE;

import dev.packtable.frontend.browse.SimilarityScorer.LimitException;
import dev.packtable.store.TreeEntry;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.FileMode;

/**
 * Pairs deleted and added files in git's three passes: equal content, then equal names, then the highest similarity.
 * Breaks ties as {@code git diff} does. {@code git merge} breaks them by the order of a hash table, so the
 * deleted files that a tie or a limit affects are reported as ambiguous. Serves one call. Not thread-safe.
 */
final class Renames {
    /** As in git, the search for an equal name ends after this many deleted files with equal content. */
    private static final int MAX_EXACT_CANDIDATE_COUNT = 100;

    /** As in git, an added file is paired only with one of this many most similar files. */
    private static final int MAX_SIMILAR_CANDIDATE_COUNT = 4;

    private static final int MIN_EQUAL_NAME_SCORE = MAX_SCORE * 3 / 4;
    private static final long MAX_PAIR_COUNT = 1_000_000;

    private record Candidate(PathChange deletion, PathChange addition, int score) {
        boolean isSimilar() {
            return score >= MIN_RENAME_SCORE;
        }

        /** An equal name decides between equal scores. */
        int getPriority() {
            return 2 * score + (getName(deletion).equals(getName(addition)) ? 1 : 0);
        }
    }

    private final StoreObjectReader reader;
    private final SimilarityScorer scorer;
    private final Predicate<String> isRelevant;
    private final Map<String, PathChange> renamesByPath = new HashMap<>();
    private final Set<PathChange> ambiguousDeletions = new HashSet<>();

    /** Files with equal content, of which another order would pair other ones. */
    private final Set<PathChange> tiedCopies = new HashSet<>();

    /** The files that are in no rename yet. */
    private final Set<PathChange> deletions = new LinkedHashSet<>();

    private final Set<PathChange> additions = new LinkedHashSet<>();

    /** {@code isRelevant} selects the old paths whose renames are needed. The others take part only in the first pass. */
    Renames(StoreObjectReader reader, SimilarityScorer scorer, Predicate<String> isRelevant) {
        this.reader = reader;
        this.scorer = scorer;
        this.isRelevant = isRelevant;
    }

    /** Returns {@code changes} with the renames of {@code git diff}. */
    static List<PathChange> detectRenames(StoreObjectReader reader, List<PathChange> changes) throws IOException {
        return detectRenames(reader, changes, List.of());
    }

    /** The caller reads the files of {@code nextChanges} afterwards, so they share the round trips of the compared files. */
    static List<PathChange> detectRenames(
            StoreObjectReader reader, List<PathChange> changes, List<PathChange> nextChanges) throws IOException {
        Renames renames =
                new Renames(reader, new SimilarityScorer(reader, (_, blob) -> LineDiffer.isBinary(blob)), _ -> true);
        renames.pairFiles(changes, nextChanges);
        return renames.applyRenames(changes);
    }

    void pairFiles(List<PathChange> changes) throws IOException {
        pairFiles(changes, List.of());
    }

    private void pairFiles(List<PathChange> changes, List<PathChange> nextChanges) throws IOException {
        changes.stream().filter(PathChange::isDeletion).forEach(deletions::add);
        changes.stream().filter(PathChange::isAddition).forEach(additions::add);
        var deletionsByContent = groupBy(deletions, deletion -> clearExecutableBit(deletion.oldEntry()));
        groupBy(additions, addition -> clearExecutableBit(addition.newEntry()))
                .forEach((content, copies) ->
                        pairEqualFiles(deletionsByContent.getOrDefault(content, List.of()), copies));
        List<PathChange> sources = listRelevantDeletions();
        if (sources.isEmpty() || additions.isEmpty()) {
            return;
        }
        reader.preloadObjects(Stream.of(sources, additions, nextChanges)
                .flatMap(Collection::stream)
                .flatMap(PathChange::streamEntries)
                .filter(TreeEntry::isRegularFile)
                .map(TreeEntry::id));
        try {
            List<Candidate> alternatives = pairEqualNames();
            pairSimilarFiles();
            alternatives.stream()
                    .filter(candidate -> !isPaired(candidate))
                    .forEach(candidate -> ambiguousDeletions.add(candidate.deletion()));
        } catch (LimitException _) {
            ambiguousDeletions.addAll(sources);
        }
    }

    /** Returns {@code changes} in order, with each relevant rename instead of its deletion and addition. */
    List<PathChange> applyRenames(List<PathChange> changes) {
        return changes.stream()
                .filter(change -> !change.isDeletion() || !renamesByPath.containsKey(change.oldPath()))
                .map(change -> renamesByPath.getOrDefault(change.newPath(), change))
                .toList();
    }

    /** Returns the relevant old paths that {@code git merge} might pair differently. */
    List<String> listAmbiguousPaths() {
        return ambiguousDeletions.stream()
                .map(PathChange::oldPath)
                .filter(isRelevant)
                .toList();
    }

    /** Each of {@code newCopies} takes the first of {@code oldCopies} that has its name, or else the first. */
    private void pairEqualFiles(List<PathChange> oldCopies, List<PathChange> newCopies) {
        if (!oldCopies.isEmpty() && oldCopies.size() + newCopies.size() > 2 && !isPairedByName(oldCopies, newCopies)) {
            ambiguousDeletions.addAll(oldCopies);
            tiedCopies.addAll(oldCopies);
            tiedCopies.addAll(newCopies);
        }
        SequencedSet<PathChange> unpaired = new LinkedHashSet<>(oldCopies);
        for (PathChange addition : newCopies.subList(0, Math.min(oldCopies.size(), newCopies.size()))) {
            PathChange deletion = unpaired.stream()
                    .limit(MAX_EXACT_CANDIDATE_COUNT)
                    .filter(copy -> getName(copy).equals(getName(addition)))
                    .findFirst()
                    .orElse(unpaired.getFirst());
            unpaired.remove(deletion);
            addRename(new Candidate(deletion, addition, MAX_SCORE));
        }
    }

    private static boolean isPairedByName(List<PathChange> oldCopies, List<PathChange> newCopies) {
        var oldCopiesByName = groupBy(oldCopies, Renames::getName);
        return oldCopies.size() <= MAX_EXACT_CANDIDATE_COUNT
                && groupBy(newCopies, Renames::getName).entrySet().stream()
                        .allMatch(group -> group.getValue().size() == 1
                                && oldCopiesByName
                                                .getOrDefault(group.getKey(), List.of())
                                                .size()
                                        == 1);
    }

    /**
     * A file that keeps a unique name is renamed even if another file is more similar to it. Returns the candidates
     * whose name is not unique, among which {@code git merge} selects by its guess of directory renames.
     */
    private List<Candidate> pairEqualNames() throws IOException, LimitException {
        var deletionsByName = groupBy(deletions, Renames::getName);
        var additionsByName = groupBy(additions, Renames::getName);
        Set<String> tiedNames = groupBy(tiedCopies, Renames::getName).keySet();
        List<Candidate> alternatives = new ArrayList<>();
        long pairCount = 0;
        for (PathChange deletion : listRelevantDeletions()) {
            String name = getName(deletion);
            List<PathChange> targets = additionsByName.getOrDefault(name, List.of());
            pairCount += targets.size();
            checkPairCount(pairCount);
            List<Candidate> candidates = findCandidates(List.of(deletion), targets, MIN_EQUAL_NAME_SCORE);
            if (candidates.size() > 1 || (!candidates.isEmpty() && tiedNames.contains(name))) {
                ambiguousDeletions.add(deletion);
            }
            if (targets.size() == 1
                    && deletionsByName.getOrDefault(name, List.of()).size() == 1) {
                candidates.forEach(this::addRename);
            } else if (candidates.size() == 1) {
                alternatives.addAll(candidates);
            }
        }
        return alternatives;
    }

    private void pairSimilarFiles() throws IOException, LimitException {
        List<PathChange> sources = listRelevantDeletions();
        checkPairCount((long) sources.size() * additions.size());
        Comparator<Candidate> bestFirst =
                Comparator.comparingInt(Candidate::getPriority).reversed();
        List<Candidate> candidates = new ArrayList<>();
        Set<Candidate> tiedWithDropped = new HashSet<>();
        for (PathChange addition : additions) {
            List<Candidate> scored = findCandidates(sources, List.of(addition), /* minScore= */ 0);
            List<Candidate> matches = scored.stream()
                    .filter(Candidate::isSimilar)
                    .sorted(bestFirst)
                    .toList();
            if (matches.isEmpty()) {
                continue;
            }
            for (Candidate match : selectBestCandidates(scored)) {
                candidates.add(match);
                if (matches.size() > MAX_SIMILAR_CANDIDATE_COUNT
                        && matches.get(MAX_SIMILAR_CANDIDATE_COUNT).getPriority() == match.getPriority()) {
                    tiedWithDropped.add(match);
                }
                if (tiedCopies.contains(addition)) {
                    ambiguousDeletions.add(match.deletion());
                }
            }
        }
        candidates.sort(bestFirst);
        for (List<Candidate> tied : groupBy(candidates, Candidate::getPriority).values()) {
            tied.stream()
                    .filter(candidate ->
                            tiedWithDropped.contains(candidate) && additions.contains(candidate.addition()))
                    .forEach(candidate -> ambiguousDeletions.add(candidate.deletion()));
            pairTiedCandidates(tied.stream().filter(this::isAvailable).toList());
        }
    }

    /**
     * Returns the most similar of one added file's {@code candidates}, in the order that breaks git's ties. Git has a fixed number of slots, and
     * a better candidate takes the first slot of the worst, so that order also depends on the candidates that are not similar.
     */
    private static List<Candidate> selectBestCandidates(List<Candidate> candidates) {
        List<Candidate> slots = new ArrayList<>();
        IntList priorities = new IntArrayList();
        for (Candidate candidate : candidates) {
            int priority = candidate.getPriority();
            if (slots.size() < MAX_SIMILAR_CANDIDATE_COUNT) {
                slots.add(candidate);
                priorities.add(priority);
            } else {
                int worstPriority = Collections.min(priorities);
                if (priority > worstPriority) {
                    int slot = priorities.indexOf(worstPriority);
                    slots.set(slot, candidate);
                    priorities.set(slot, priority);
                }
            }
        }
        return slots.stream().filter(Candidate::isSimilar).toList();
    }

    private void pairTiedCandidates(List<Candidate> candidates) {
        Stream.of(groupBy(candidates, Candidate::deletion), groupBy(candidates, Candidate::addition))
                .flatMap(groups -> groups.values().stream())
                .filter(group -> group.size() > 1)
                .flatMap(List::stream)
                .forEach(candidate -> ambiguousDeletions.add(candidate.deletion()));
        for (Candidate candidate : candidates) {
            if (isAvailable(candidate)) {
                addRename(candidate);
            }
        }
    }

    private List<Candidate> findCandidates(List<PathChange> sources, List<PathChange> targets, int minScore)
            throws IOException, LimitException {
        List<Candidate> candidates = new ArrayList<>();
        for (PathChange deletion : sources) {
            for (PathChange addition : targets) {
                int score = scorer.computeScore(deletion, addition);
                if (score >= minScore) {
                    candidates.add(new Candidate(deletion, addition, score));
                }
            }
        }
        return candidates;
    }

    private void addRename(Candidate candidate) {
        PathChange deletion = candidate.deletion();
        PathChange addition = candidate.addition();
        deletions.remove(deletion);
        additions.remove(addition);
        if (isRelevant.test(deletion.oldPath())) {
            int percent = candidate.score() * 100 / MAX_SCORE;
            PathChange rename = new PathChange(
                    deletion.oldPath(), deletion.oldEntry(), addition.newPath(), addition.newEntry(), percent);
            renamesByPath.put(rename.oldPath(), rename);
            renamesByPath.put(rename.newPath(), rename);
        }
    }

    private boolean isAvailable(Candidate candidate) {
        return deletions.contains(candidate.deletion()) && additions.contains(candidate.addition());
    }

    private boolean isPaired(Candidate candidate) {
        PathChange rename = renamesByPath.get(candidate.deletion().oldPath());
        return rename != null && rename.newPath().equals(candidate.addition().newPath());
    }

    private List<PathChange> listRelevantDeletions() {
        return deletions.stream()
                .filter(deletion -> isRelevant.test(deletion.oldPath()))
                .toList();
    }

    private static void checkPairCount(long pairCount) throws LimitException {
        if (pairCount > MAX_PAIR_COUNT) {
            throw new LimitException();
        }
    }

    private static String getName(PathChange change) {
        return TreePaths.getName(change.newPath());
    }

    private static TreeEntry clearExecutableBit(TreeEntry entry) {
        return new TreeEntry(entry.mode() & FileMode.TYPE_MASK, entry.id());
    }

    private static <K, V> Map<K, List<V>> groupBy(Collection<V> values, Function<V, K> getKey) {
        return values.stream().collect(Collectors.groupingBy(getKey, LinkedHashMap::new, Collectors.toList()));
    }
}
