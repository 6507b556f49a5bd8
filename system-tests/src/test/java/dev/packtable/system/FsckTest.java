package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createRawCommit;
import static dev.packtable.system.GitObjects.createRawTree;
import static dev.packtable.system.GitObjects.createTree;
import static dev.packtable.system.GitObjects.formatTreeEntry;
import static dev.packtable.system.ProtocolTestBase.MAIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.RepositoryName;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The checks of pushed objects, with the newest {@code git index-pack --strict} as the oracle. */
@Tag("both-formats")
class FsckTest {
    private static final String IMPORT_OPTION = "--push-option=packtable.import";
    private static final Set<String> HARMLESS_IDS =
            Set.of("zeroPaddedFilemode", "badTimezone", "missingSpaceBeforeDate");

    /** Git fails to parse these objects before it runs fsck, so it prints no message ID. */
    private static final Set<String> UNPARSABLE_IDS = Set.of(
            "missingTree",
            "badTreeSha1",
            "badParentSha1",
            "missingObject",
            "badObjectSha1",
            "missingTypeEntry",
            "badType",
            "missingTagEntry",
            "badTree");

    /** No pack causes these: an unterminated header, a bad tree or a bad entry type is reported first. */
    private static final Set<String> UNREACHABLE_IDS =
            Set.of("badGpgsig", "badHeaderContinuation", "missingTag", "missingType", "emptyName", "unknownType");

    private static final Set<String> UNREPORTED_IDS = Set.of(FsckCases.VALID, "extraHeaderEntry", "gitmodulesMissing");
    private static final Set<String> DANGEROUS_IDS =
            Set.of("hasDot", "hasDotdot", "hasDotgit", "fullPathname", "duplicateEntries");

    private Frontend frontend;
    private RepositoryName repository;
    private GitClient source;
    private String url;

    @BeforeEach
    void createRepositories(@TempDir Path directory) throws Exception {
        source = TestClients.useNewestGit(GitClient.initBare(directory.resolve("source.git"), Protocol.V2));
        frontend = TestCluster.getShared().getFrontend(0);
        repository = frontend.createRepository();
        url = frontend.getGitUrl(repository);
    }

    @ParameterizedTest
    @MethodSource("dev.packtable.system.FsckCases#listAll")
    void pushAgreesWithGit(FsckCases.Case testCase) throws Exception {
        String messageId = testCase.messageId();
        byte[] pack = PackBuilder.buildClosure(testCase.object());
        Execution oracle = source.executeWithInput(pack, "index-pack", "--strict", "--stdin");
        if (UNREPORTED_IDS.contains(messageId)) {
            oracle.expectSuccess();
        } else if (UNPARSABLE_IDS.contains(messageId)) {
            oracle.expectFailure();
        } else {
            assertThat(oracle.errorOutput()).contains(messageId + ":");
        }

        List<String> report = pushPack(testCase.object(), pack);

        if (oracle.exitCode() == 0 || HARMLESS_IDS.contains(messageId)) {
            assertThat(report.getLast()).as("%s", report).startsWith("ok ");
        } else {
            assertThat(report.getFirst()).contains("fails fsck: " + messageId);
        }
    }

    @Test
    void casesCoverEveryMessageAboutObjects() {
        Set<String> coveredIds = new HashSet<>(UNREACHABLE_IDS);
        FsckCases.listAll().forEach(testCase -> coveredIds.add(testCase.messageId()));
        coveredIds.remove(FsckCases.VALID);
        coveredIds.add("gitmodulesLarge");

        assertThat(source.run("help", "--config").lines())
                .filteredOn(name -> name.startsWith("fsck.") && !name.matches(".*([rR]ef|HeadTarget|skipList).*"))
                .map(name -> name.substring("fsck.".length()))
                .containsExactlyInAnyOrderElementsOf(coveredIds);
    }

    /** For a longer run, pass {@code -Dfsck.fileCount=N}. */
    @Test
    void randomGitmodulesFilesAgreeWithGit() throws Exception {
        List<String> prefixes = List.of("", "[submodule \"", "[submodule \"a\"]url=", "[submodule \"a\"]url=https://");
        List<String> tokens = List.of(
                "[submodule.a]",
                "\"]x",
                "path=",
                "-",
                "a",
                "a",
                "..",
                "../",
                "/",
                ":",
                "@",
                "1",
                "%0a",
                "%2e",
                "?",
                "#",
                "\"",
                "\\",
                "\\n",
                "\n",
                "\r",
                " ",
                "\0");
        Random random = new Random(1);
        for (int i = 0; i < Integer.getInteger("fsck.fileCount", 50); i++) {
            String content = prefixes.get(random.nextInt(prefixes.size()))
                    + random.ints(random.nextInt(1, 8), 0, tokens.size())
                            .mapToObj(tokens::get)
                            .collect(Collectors.joining());
            RawObject tree = FsckCases.createModulesTree(content);
            byte[] pack = PackBuilder.buildClosure(tree);
            assertThat(pushPack(tree, pack).getFirst().equals("unpack ok"))
                    .as("acceptance of %s", content)
                    .isEqualTo(source.executeWithInput(pack, "index-pack", "--strict", "--stdin")
                                    .exitCode()
                            == 0);
        }
    }

    @Test
    void importStoresAndReportsOldDefects() throws Exception {
        Map<String, RawObject> refs = new HashMap<>();
        FsckCases.listAll().stream()
                .filter(testCase ->
                        !UNPARSABLE_IDS.contains(testCase.messageId()) && !DANGEROUS_IDS.contains(testCase.messageId()))
                .filter(testCase -> !testCase.messageId().equals("gitattributesLarge"))
                .forEach(testCase -> refs.put("refs/tags/case-" + refs.size(), testCase.object()));
        source.setRefs(refs);

        Execution push = source.execute("push", "--quiet", "--mirror", IMPORT_OPTION, url);

        push.expectSuccess();
        assertThat(push.errorOutput())
                .containsPattern("warning: commit \\w{40,}: multipleAuthors")
                .contains("treeNotSorted", "gitmodulesUrl");
        RepositoryName fork = frontend.createFork(repository);
        frontend.runMaintenance(fork, MaintenanceTask.DETACH);
        frontend.runMaintenance(fork, MaintenanceTask.GC, MaintenanceTask.COMPACT);
        source.assertMirroredBy(frontend.getGitUrl(fork));
    }

    /** This rule has no oracle, because git's limit is 512 MiB. */
    @Test
    void gitmodulesMayHaveAtMostSixteenMebibytes() throws Exception {
        RawObject largest = FsckCases.createModulesTree("#".repeat(16 << 20));
        RawObject tooLarge = FsckCases.createModulesTree("#".repeat((16 << 20) + 1));
        assertThat(pushPack(largest, PackBuilder.buildClosure(largest)).getLast())
                .startsWith("ok ");
        assertThat(pushPack(tooLarge, PackBuilder.buildClosure(tooLarge)).getFirst())
                .contains("gitmodulesLarge");
    }

    @Test
    void importRefusesDangerousTrees() {
        source.setRef(MAIN, createCommit(createTree(Map.of(".git/config", createBlob("content")))));
        assertThat(source.execute("push", IMPORT_OPTION, url, MAIN).expectFailure())
                .contains("hasDotgit");
    }

    @Test
    void ordinaryPushMayRepeatAndExtendAnImportedHistory() throws Exception {
        RawObject blob = createBlob("content");
        RawObject directory = createTree(Map.of("file", createBlob("nested")));
        RawObject unsorted = createRawTree(
                formatTreeEntry("100644", "b", blob) + formatTreeEntry("40000", "a", directory), blob, directory);
        String author = "author " + GitObjects.formatIdentity(1) + "\n";
        RawObject imported = createRawCommit(
                unsorted,
                List.of(),
                author + author + "committer " + GitObjects.formatIdentity(GitObjects.START_TIME) + "\n\n");
        source.setRef(MAIN, imported);
        source.run("push", IMPORT_OPTION, url, MAIN);
        RawObject child = createCommit(createTree(Map.of("a", directory, "b", blob)), imported);

        assertThat(pushPack(child, PackBuilder.buildClosure(child)).getLast()).startsWith("ok ");

        source.setRef(MAIN, child);
        source.run("push", "--mirror", url);
        ClientPair clients = new ClientPair(source, url);
        clients.transferAndCompare(List.of("--depth=1"));
        clients.transferAndCompare(List.of("--shallow-since=" + (GitObjects.START_TIME - 1)));
    }

    @Test
    void storedFileIsCheckedWhenItBecomesGitmodules() {
        RawObject unsafe = createBlob("[submodule \"a\"]\nurl = -u\n");
        RawObject parent = createCommit(unsafe);
        source.setRef(MAIN, parent);
        source.run("push", url, MAIN);
        source.setRef(MAIN, createCommit(createTree(Map.of(".gitmodules", unsafe)), parent));

        assertThat(source.execute("push", url, MAIN).expectFailure()).contains("gitmodulesUrl");
    }

    private List<String> pushPack(RawObject tip, byte[] pack) throws Exception {
        return new WireClient(frontend, repository, Protocol.V0)
                .createRef("refs/tags/" + tip.getId(), tip, pack)
                .lines();
    }
}
