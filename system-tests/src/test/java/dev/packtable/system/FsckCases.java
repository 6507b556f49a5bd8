package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createRawTree;
import static dev.packtable.system.GitObjects.createTree;
import static dev.packtable.system.GitObjects.formatTreeEntry;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.testkit.pack.ObjectFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Objects on both sides of each of git's fsck rules. */
final class FsckCases {
    /** The message ID of a case about which git says nothing. */
    static final String VALID = "valid";

    record Case(String messageId, String input, RawObject object) {
        @Override
        public String toString() {
            return "%s: %.80s".formatted(messageId, input.replaceAll("\\P{Print}", "?"));
        }
    }

    private static final RawObject BLOB = createBlob("content");
    private static final RawObject TREE = createTree(Map.of("file", BLOB));
    private static final String UNSAFE_MODULES = "[submodule \"a\"]\nurl = -u\n";
    private static final String ZERO_WIDTH_NON_JOINER = "\u00e2\u0080\u008c";

    private final List<Case> cases = new ArrayList<>();

    private FsckCases() {}

    static List<Case> listAll() {
        FsckCases table = new FsckCases();
        table.addCommits();
        table.addIdentities();
        table.addTags();
        table.addTrees();
        table.addFileNames();
        table.addSubmodules();
        table.addSubmoduleUrls();
        table.addAttributes();
        return table.cases;
    }

    static RawObject createModulesTree(String content) {
        return createTree(Map.of(".gitmodules", createBlob(content)));
    }

    private void addCommits() {
        Function<String, RawObject> commit = text -> createWithHeaders(OBJ_COMMIT, text);
        String headers = "tree TREE|author WHO|committer WHO";
        addCases(VALID, commit, headers + "|", headers + "||text", headers + "|committer x|author y||");
        addCases("missingTree", commit, "author WHO|committer WHO||");
        addCases("badTreeSha1", commit, "tree TREEa|author WHO|committer WHO||");
        addCases("badParentSha1", commit, "tree TREE|parent abc|author WHO|committer WHO||");
        addCases("missingAuthor", commit, "tree TREE|committer WHO||", "tree TREE|pgp x|author WHO|committer WHO||");
        addCases("multipleAuthors", commit, "tree TREE|author WHO|author WHO|committer WHO||");
        addCases("missingCommitter", commit, "tree TREE|author WHO||", "tree TREE|author WHO|");
        addCases("nulInHeader", commit, headers + "|extra \0||");
        addCases("nulInCommit", commit, headers + "||\0");
        addCases("unterminatedHeader", commit, headers);
    }

    private void addIdentities() {
        Function<String, RawObject> author =
                text -> createWithHeaders(OBJ_COMMIT, "tree TREE|author " + text + "|committer WHO||");
        addCases(
                VALID,
                author,
                " <> 0 +0000",
                "A <a> \t 1 -9999",
                "A <a> 9223372036854775807 +0000",
                "A\r\u0085 <a> 1 +0000");
        addCases("missingNameBeforeEmail", author, "<a> 1 +0000");
        addCases("missingEmail", author, "A 1 +0000", "");
        addCases("badName", author, "A> <a> 1 +0000");
        addCases("missingSpaceBeforeEmail", author, "A<a> 1 +0000");
        addCases("badEmail", author, "A <a 1 +0000", "A <<a>> 1 +0000");
        addCases("missingSpaceBeforeDate", author, "A <a>1 +0000", "A <a>");
        addCases("badDate", author, "A <a> -1 +0000", "A <a> 1", "A <a> 1x +0000", "A <a> <b> 1 +0000");
        addCases("zeroPaddedDate", author, "A <a> 01 +0000");
        addCases("badDateOverflow", author, "A <a> 9223372036854775808 +0000", "A <a> " + "1".repeat(30) + " +0000");
        addCases("badTimezone", author, "A <a> 1 +051800", "A <a> 1 UTC");
    }

    private void addTags() {
        Function<String, RawObject> tag = text -> createWithHeaders(OBJ_TAG, text);
        addCases(VALID, tag, "object TREE|type tree|tag a|tagger WHO|", "object TREE|type tree|tag a|tagger WHO||\0");
        addCases("missingObject", tag, "type tree|tag a|tagger WHO||");
        addCases("badObjectSha1", tag, "object abc|type tree|tag a|tagger WHO||");
        addCases("missingTypeEntry", tag, "object TREE|tag a|tagger WHO||");
        addCases("badType", tag, "object TREE|type branch|tag a|tagger WHO||");
        addCases("missingTagEntry", tag, "object TREE|type tree|tagger WHO||");
        addCases("badTagName", tag, "object TREE|type tree|tag a..b|tagger WHO||");
        addCases("missingTaggerEntry", tag, "object TREE|type tree|tag a||");
        addCases("extraHeaderEntry", tag, "object TREE|type tree|tag a|tagger WHO|extra x||");
        addCases("missingEmail", tag, "object TREE|type tree|tag a|tagger A||");
        addCases(
                "unterminatedHeader",
                tag,
                "object TREE|type tree|tag a|tagger WHO|gpgsig x",
                "object TREE|type tree|tag a|tagger WHO|gpgsig x| y");
    }

    private void addTrees() {
        Function<String, RawObject> tree = FsckCases::createWithEntries;
        addCases(VALID, tree, "100644 A,100644 a", "100644 a.c,40000 a,100644 a0", "100644 " + "a".repeat(4096));
        addCases("largePathname", tree, "100644 " + "a".repeat(4097));
        addCases("treeNotSorted", tree, "100644 b,100644 a", "40000 a,100644 a.c");
        addCases(
                "duplicateEntries",
                tree,
                "100644 a,100755 a",
                "120000 a,40000 a",
                "100644 a,100644 a.c,100644 a.h,40000 a");
        addCases("zeroPaddedFilemode", tree, "040000 a");
        addCases("badFilemode", tree, "100664 a", "40755 a", "644 a", "170000 a", "1100644 a,100600 b");
        addCases("badTree", tree, "100648 a", " a", "100644 ");
        addCases("badTree", text -> createRawTree(text), "100644 a\0short", "100644");
        addCases("nullSha1", text -> createRawTree(text + "\0".repeat(1 + ObjectFormat.ID_LENGTH)), "160000 a");
        addCases("gitmodulesSymlink", tree, "120000 .gitmodules", "120000 a\\GITMOD~1");
        addCases("gitmodulesBlob", tree, "40000 .gitmodules");
        addCases("gitmodulesMissing", tree, "160000 .gitmodules");
        addCases("gitattributesSymlink", tree, "120000 .gitattributes");
        addCases("gitattributesBlob", tree, "40000 .gitattributes", "40000 gi7d29~1");
        addCases("gitattributesMissing", tree, "160000 .gitattributes");
        addCases("gitignoreSymlink", tree, "120000 .gitignore");
        addCases("mailmapSymlink", tree, "120000 .mailmap");
    }

    private void addFileNames() {
        RawObject unsafe = createBlob(UNSAFE_MODULES);
        Function<String, RawObject> file = name -> createRawTree(formatTreeEntry("100644", name, unsafe), unsafe);
        addCases(
                VALID,
                file,
                "...",
                ".github",
                "git~2",
                "a:.git",
                "a\\..",
                "gitmod~5",
                "gi7eba~0",
                ".gitmodules\\a",
                "aux",
                ".g\u00c4\u00b0t");
        addCases("hasDot", file, ".");
        addCases("hasDotdot", file, "..");
        addCases("fullPathname", file, "a/b");
        addCases(
                "hasDotgit",
                file,
                ".git",
                ".GiT . ",
                "git~1.",
                ".git::$INDEX_ALLOCATION",
                "a\\.git\\b",
                ZERO_WIDTH_NON_JOINER + ".gIt",
                ".git\u00ff");
        addCases(
                "gitmodulesUrl",
                file,
                ".GITMODULES .",
                ".gitmodules:a",
                "gitmod~4",
                "GI7EBA~9",
                "gi~12345",
                "~1000000",
                ".git" + ZERO_WIDTH_NON_JOINER + "modules");
    }

    private void addSubmodules() {
        Function<String, RawObject> modules = FsckCases::createModulesTree;
        addCases(
                VALID,
                modules,
                "",
                "[submodule]url=-u",
                "[other \"a\"]url=-u",
                "[submodule \"..\"]",
                "[submodule \"a..\"]update=rebase\n#url=-u");
        addCases(
                "gitmodulesName",
                modules,
                "[submodule \"../a\"]x",
                "[submodule \"\"]x=1",
                "[submodule \"a\\\\.\\.\"]x=1");
        addCases("gitmodulesPath", modules, "[submodule \"a\"]\r\n\tpath = -a\r\n", "[SUBMODULE.a]PATH=\"\" \\\n -a");
        addCases("gitmodulesUpdate", modules, "[submodule \"a\"]update=!command");
        addCases("gitmodulesUrl", modules, UNSAFE_MODULES + "url = safe\n", UNSAFE_MODULES + "[syntax error");
        addCases("gitmodulesParse", modules, "[syntax error\n" + UNSAFE_MODULES, "[submodule \"a\"]url=-u\\x");
    }

    private void addSubmoduleUrls() {
        Function<String, RawObject> url = text -> createModulesTree("[submodule \"a\"]\nurl = \"" + text + "\"\n");
        addCases(
                VALID,
                url,
                "../a.git",
                "git@example.com:a/b",
                "https://u:p@example.com:0443/a b/../c?d",
                "http://[::1]/a",
                "https::file:///a",
                ".//a",
                "./%0a:b",
                "ssh://a/%0a",
                "https://example.com:/a");
        addCases(
                "gitmodulesUrl",
                url,
                "./%0a",
                "git://a/\\n",
                ".././:a",
                "..//a",
                "https:///a",
                "http::example.com/a",
                "https://example.com:a/b",
                "https://example.com:65536",
                "https://u%0A@example.com",
                "ftp://example.com/%2e.",
                "https://example.com/%x",
                "https://a b/c",
                "https://example.com?%0a");
    }

    private void addAttributes() {
        Function<String, RawObject> attributes = text -> createTree(Map.of(".gitattributes", createBlob(text)));
        addCases(VALID, attributes, "a".repeat(2047) + "\nb", "\0" + "a".repeat(2048));
        addCases("gitattributesLineLength", attributes, "b\n" + "a".repeat(2048));
        addCases("gitattributesLarge", text -> attributes.apply(text.repeat((100 << 20) + 1)), "\n");
    }

    private void addCases(String messageId, Function<String, RawObject> factory, String... inputs) {
        for (String input : inputs) {
            cases.add(new Case(messageId, input, factory.apply(input)));
        }
    }

    private static RawObject createWithHeaders(int type, String template) {
        String text = template.replace("TREE", TREE.getId())
                .replace("WHO", GitObjects.formatIdentity(1))
                .replace('|', '\n');
        return new RawObject(type, text.getBytes(ISO_8859_1), List.of(TREE));
    }

    private static RawObject createWithEntries(String modesAndNames) {
        StringBuilder content = new StringBuilder();
        for (String entry : modesAndNames.split(",", -1)) {
            String[] fields = entry.split(" ", 2);
            RawObject file = fields[0].matches("1?1[02]\\d{4}") ? BLOB : createBlob("in another repository");
            content.append(formatTreeEntry(fields[0], fields[1], fields[0].matches("0?4\\d{4}") ? TREE : file));
        }
        return createRawTree(content.toString(), TREE);
    }
}
