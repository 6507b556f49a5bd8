package dev.packtable.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.packtable.frontend.admission.AdmissionLimits;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks that a merge has the tree of {@code git merge} in a work tree, or is a 409. */
final class MergeDifferentialTest extends FrontendTestBase {
    private static final int FIRST_SEED = Integer.getInteger("merge.firstSeed", 0);
    private static final int SEED_COUNT = Integer.getInteger("merge.seedCount", 150);
    private static final int BATCH_SIZE = 25;
    private static final String CLIENTS_DIRECTORY = System.getenv("PACKTABLE_TEST_CLIENTS");
    private static final String CONFLICT = "conflict";

    /** {@code print_merge} prints the IDs of two branches, and the tree of their merge or "conflict". */
    private static final String FUNCTIONS = """
            commit() { git add -A; git commit -q --allow-empty -m "$1"; }
            edit() { sed -i "$2s/$/${3:-x}/" $1; }
            print_merge() {
              git checkout -qf --detach $1; git clean -qfdx
              if git merge -q --no-ff -m merge $2 &> /dev/null; then echo $(git rev-parse $1 $2 HEAD^{tree})
              else echo $(git rev-parse $1 $2) conflict; fi
              rm -f .git/index.lock # git leaves it when a merge aborts on an assertion.
            }
            """;

    @BeforeEach
    void startFrontend() throws Exception {
        frontend.admission = AdmissionLimits.createFor(1 << 30, 1);
        startWithOneCommit();
        if (CLIENTS_DIRECTORY != null) {
            environment.put("PATH", CLIENTS_DIRECTORY + "/conda/bin:" + System.getenv("PATH"));
        }
        runGit("-C work config maintenance.auto false");
    }

    @Test
    void generatedMergeHasTreeOfGitOrConflicts() throws Exception {
        assumeTrue(CLIENTS_DIRECTORY != null, "PACKTABLE_TEST_CLIENTS is not set; see bin/install-test-clients");
        List<String> mismatches = new ArrayList<>();
        int gitCleanCount = 0;
        int cleanCount = 0;
        for (int start = FIRST_SEED; start < FIRST_SEED + SEED_COUNT; start += BATCH_SIZE) {
            List<String> merges = generateMerges(start, Math.min(start + BATCH_SIZE, FIRST_SEED + SEED_COUNT));
            for (int i = 0; i < merges.size(); i++) {
                String[] fields = merges.get(i).split(" ", -1);
                String actual = mergeCommits((start + i) + "/ours", fields[0], fields[1]);
                gitCleanCount += fields[2].equals(CONFLICT) ? 0 : 1;
                cleanCount += actual.equals(CONFLICT) ? 0 : 1;
                if (!actual.equals(CONFLICT) && !actual.equals(fields[2])) {
                    mismatches.add("seed %d: expected %s, got %s".formatted(start + i, fields[2], actual));
                }
            }
        }

        System.out.printf(
                "%d merges: %d clean in git, %d clean here, %d wrong%n",
                SEED_COUNT, gitCleanCount, cleanCount, mismatches.size());
        assertThat(mismatches).isEmpty();
        assertThat(cleanCount).isGreaterThan(gitCleanCount * 3 / 4);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            similar files | seq 300 > a; cp a b; edit b 9 | mv a n; mv b m; edit "m n" 99 | edit a 200 | true | true
            large renamed file | seq 200000 > a | mv a n; edit n 1 | chmod +x a | true | true
            large deleted file | seq 200000 > a | mv a n; edit n 1 | rm a | false | false
            large directory | mkdir d; for i in {101..270}; do seq ${i}0000 ${i}1300 > d/$i; done | mv d e; edit "e/*" 1 | echo 1 > d/n | false | false
            pair limit | mkdir d; seq 1001 > a; split -l1 -a3 a d/ | rm -r d; mkdir e; seq 2000 3000 > a; split -l1 -a3 a e/ | echo 1 > d/n | true | false
            binary driver | seq 20 > a; echo a merge=binary > .gitattributes | edit a 1 | edit a 20 | false | false
            nested binary driver | mkdir d; seq 20 > a; seq 30 > d/b; echo b merge=binary > d/.gitattributes | edit "a d/b" 1 | edit "a d/b" 20 | false | false
            attribute of topic | seq 20 > a | edit a 1 | edit a 20; echo a binary > .gitattributes | true | true
            equal copies | mkdir p q; seq 20 > p/x; cp p/x q/y | mv p/x q/m; mv q/y p/n | edit p/x 20 | true | false
            """)
    void mergesOnlyIfResultIsCertain(
            String description, String base, String ours, String theirs, boolean isCleanInGit, boolean isClean)
            throws Exception {
        String[] fields =
                runScript(FUNCTIONS + """
                %s; commit base
                git checkout -qb ours; %s; commit ours
                git checkout -qb theirs main; %s; commit theirs
                print_merge ours theirs
                """.formatted(base, ours, theirs)).split(" ", -1);
        pushAll();

        assertThat(!fields[2].equals(CONFLICT)).as(description).isEqualTo(isCleanInGit);
        assertThat(mergeCommits("ours", fields[0], fields[1]))
                .as(description)
                .isEqualTo(isClean ? fields[2] : CONFLICT);
    }

    /** Pushes the branches of each seed, and returns the output of {@code print_merge} for each. */
    private List<String> generateMerges(int startSeed, int endSeed) throws Exception {
        Files.writeString(
                directory.resolve("commands"),
                IntStream.range(startSeed, endSeed)
                        .mapToObj(seed -> new MergeGenerator(seed).generateCommands())
                        .collect(Collectors.joining()));
        List<String> merges = runScript(FUNCTIONS + """
                git for-each-ref --format='delete %%(refname)' 'refs/heads/*/*' | git update-ref --stdin
                git fast-import --quiet < ../commands
                git push -q %s 'refs/heads/*/ours' 'refs/heads/*/theirs'
                for seed in {%d..%d}; do print_merge $seed/ours $seed/theirs 2> /dev/null; done
                git checkout -qf main 2> /dev/null
                """.formatted(frontend.getGitUrl(), startSeed, endSeed - 1))
                .lines()
                .toList();
        assertThat(merges).hasSize(endSeed - startSeed);
        return merges;
    }

    /** Returns the ID of the merged tree, or {@link #CONFLICT}. */
    private String mergeCommits(String branch, String ourId, String theirId) throws Exception {
        var response = frontend.callApi("POST", APP + "/-/merge", """
                {'ref':'refs/heads/%s','old_id':'%s','revision':'%s','dry_run':true,'message':'merge',
                'author':{'name':'A','email':'a@example.com'}}""".formatted(branch, ourId, theirId));
        if (response.getStatus() == 409) {
            assertThat(response.getJson().get("conflicts"))
                    .as(response.getText())
                    .isNotEmpty();
            return CONFLICT;
        }
        return response.assertStatus(200).getJson().get("tree_id").asText();
    }
}
