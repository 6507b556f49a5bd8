package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.eclipse.jgit.diff.HistogramDiff;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.diff.RawTextComparator;
import org.junit.jupiter.api.Test;

final class HistogramSearchTest {
    @Test
    void findsSameEditsAsJGit() {
        HistogramDiff oracle = new HistogramDiff();
        oracle.setFallbackAlgorithm(null);
        Random random = new Random(1);
        for (int round = 0; round < 3_000; round++) {
            int idCount = 3 + random.nextInt(1 << random.nextInt(8));
            int[] ids = random.ints(random.nextInt(300), 2, idCount).toArray();
            int editInterval = 1 + random.nextInt(30);
            IntStream editedIds = IntStream.of(ids)
                    .flatMap(id -> random.nextInt(editInterval) == 0
                            ? random.ints(random.nextInt(4), 2, idCount)
                            : IntStream.of(id));
            // JGit needs texts whose ends differ.
            RawText oldText = createText("0\n" + formatLines(IntStream.of(ids)) + "0\n");
            RawText newText = createText("1\n" + formatLines(editedIds) + "1\n");

            assertThat(new HistogramSearch(createSide(oldText), createSide(newText), idCount, _ -> {}).findEdits())
                    .isEqualTo(oracle.diffNonCommon(RawTextComparator.DEFAULT, oldText, newText));
        }
    }

    /** Each of the 2,000 splits indexes the deleted lines again, and compares none of them. */
    @Test
    void indexingCountsTowardTheLimitOfAMerge() {
        RawText base = createText(formatLines(IntStream.range(0, 60_000)));
        RawText ours = createText(formatLines(IntStream.range(0, 2_000).map(line -> 2 * line)));

        assertThat(new LineDiffer(new StoreObjectReader(List.of())).mergeTexts(base, ours, base))
                .isEmpty();
    }

    private static String formatLines(IntStream ids) {
        return ids.mapToObj(id -> id + "\n").collect(Collectors.joining());
    }

    private static RawText createText(String content) {
        return new RawText(content.getBytes(UTF_8));
    }

    private static DiffSide createSide(RawText text) {
        int[] lineIds = IntStream.range(0, text.size())
                .map(line -> Integer.parseInt(text.getString(line)))
                .toArray();
        return new DiffSide(text, lineIds, Arrays.stream(lineIds).max().orElse(0) + 1);
    }
}
