package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.ADMIN_TOKEN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.frontend.admission.AdmissionLimits;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Compares patches, archives and object content with stock git's. */
@Tag("both-formats")
final class ContentApiTest extends FrontendTestBase {
    @BeforeEach
    void startFrontend() throws Exception {
        frontend.admission = AdmissionLimits.createFor(512 << 20, 1);
        startWithOneCommit();
    }

    @Test
    void formatsPatchesAsGitDoes() throws Exception {
        runScript("""
                printf 'a\\rb\\nc\\n' > lone-cr; printf 'a\\0' > binary; seq 100 > moved; echo a > type; echo a > mode
                printf 'int f()\\n{\\n\\t1;\\n\\t2;\\n}\\n\\n/*\\n * h\\n */\\n' > 'with space.c'
                git add -A; git commit -qm old
                printf 'a\\rb\\nd' > lone-cr; printf 'b\\0' > binary; rm moved type README; chmod +x mode
                mkdir README; seq 101 > README/moved; ln -s mode type; : > empty; printf '\\351\\n' > $'\\351\\t"'
                printf 'int f()\\n{\\n\\t1;\\n\\t2;\\n}\\n\\n/*\\n * g\\n */\\n\\n/*\\n * h\\n */\\n' > 'with space.c'
                git add -A; git commit -qm new; git diff --full-index HEAD~ > ../expected
                """);
        pushAll();

        JsonNode files = read("diff").getJson().get("files");

        ByteArrayOutputStream patches = new ByteArrayOutputStream();
        for (JsonNode file : files) {
            patches.write(
                    file.has("patch_base64")
                            ? file.get("patch_base64").binaryValue()
                            : file.get("patch").asText().getBytes(UTF_8));
        }
        assertThat(patches.toString(ISO_8859_1)).isEqualTo(Files.readString(directory.resolve("expected"), ISO_8859_1));
        assertThat(files.valueStream()
                        .map(file -> file.get("added_line_count").asText("-") + "\t"
                                + file.get("deleted_line_count").asText("-")))
                .containsExactlyElementsOf(runScript("git diff --numstat HEAD~ | cut -f1,2")
                        .lines()
                        .toList());
        assertThat(files.findValue("path_base64").binaryValue()).containsExactly(0351, '\t', '"');
        JsonNode entry = read("tree?size=true").getJson().findParent("name_base64");
        assertThat(entry.get("size_bytes").asInt()).isEqualTo(2);
        assertThat(read("raw?path="
                                + HexFormat.of()
                                        .withPrefix("%")
                                        .formatHex(entry.get("name_base64").binaryValue()))
                        .getText())
                .isEqualTo("\351\n");
    }

    @Test
    void choosesGitsDiffAmongEquallyShortOnes() throws Exception {
        Random random = new Random(1);
        List<String> lines = List.of("\n", "a {\n", "}\n", "  b\n", "\tc\n", "d\n");
        for (int version = 0; version < 2; version++) {
            for (int file = 0; file < 200; file++) {
                Files.writeString(
                        directory.resolve("work/" + file),
                        random.ints(random.nextInt(1, 60), 0, lines.size())
                                .mapToObj(lines::get)
                                .collect(Collectors.joining()));
            }
            runScript("git add -A; git commit -qm version; git diff --full-index HEAD~ > ../expected");
        }
        pushAll();

        assertThat(String.join("", read("diff").getJson().findValuesAsText("patch")))
                .isEqualTo(Files.readString(directory.resolve("expected")));
    }

    @Test
    void boundsCostOfDiffWithRepeatedLines() throws Exception {
        commitFile("digits", generateDigits(1));
        commitFile("digits", generateDigits(2));
        commitFile("digits", "0\n" + generateDigits(2) + "0\n");
        pushAll();

        assertThat(read("diff").getJson().findValuesAsText("added_line_count")).containsExactly("2");
        Files.writeString(
                directory.resolve("patch"),
                read("diff?revision=" + runGit("-C work rev-parse main~"))
                        .getJson()
                        .findValue("patch")
                        .asText());
        runScript("git checkout -q main~2; git apply --index ../patch; git diff --quiet main~");
    }

    @Test
    void appliesAttributesToArchive() throws Exception {
        environment.putAll(Map.of("GIT_AUTHOR_DATE", "1599000000 +0530", "GIT_COMMITTER_DATE", "1600000000 -0100"));
        runScript("""
                mkdir -p tests src/tests src/deep/er docs/a only
                printf '%s\\r\\n' '[attr]dos text eol=crlf' '/tests export-ignore' '*.bat dos' 'raw.bat binary' \\
                  '# *.c export-ignore' '*.auto text=auto eol=crlf' 'src/**/[x-z].[[:alpha:]] export-ignore' \\
                  'docs/** export-ignore' 'version export-subst' '*.c ident' '"a b" export-ignore' \\
                  'file/ export-ignore' '*.tmp export-ignore' > .gitattributes
                echo 'keep.bat -text' > src/.gitattributes
                for file in tests/a src/tests/a src/keep.bat src/a.bat raw.bat a.auto src/y.c src/deep/er/x.c \\
                  src/deep/a.c docs/a/b 'a b' file only/a.tmp wide; do printf 'a\\n$Id$\\n' > "$file"; done
                printf 'a\\0\\n' > binary.auto
                echo '$Format:%H %h %T %t %P %p%n%an <%ae> %ad|%aD|%at|%ai|%aI|%cs %s|%b|%B%d %D %% %x41 %z %(describe:match=v*)$ $' > version
                git add -A; echo 'wide working-tree-encoding=UTF-16LE' >> .gitattributes; git add .gitattributes
                git update-ref HEAD $(git commit-tree -p HEAD -m $'two\\nlines' -m body $(git write-tree))
                git tag -am v1 v1/a main~; git tag -am other other; git branch topic
                """);
        pushAll();

        Files.write(
                directory.resolve("actual.tar"),
                read("archive?format=tar").http().body());

        runScript("""
                mkdir ../actual ../expected; git archive main | tar -xC ../expected
                tar -xf ../actual.tar -C ../actual --strip-components=1; diff -r ../expected ../actual
                """);
    }

    @Test
    void decodesCommitsInDeclaredEncoding() throws Exception {
        runScript("""
                commit() { git -c i18n.commitEncoding=$1 commit -q --allow-empty -m "$2" --author "x$2x <a@example.com>"; }
                commit ISO-8859-1 $'\\303\\251'; commit latin-1 $'\\351'; commit ISO-2022-JP $'\\e$B$3\\e(B'
                commit EUC-JP $'\\303\\251'; commit CP932 $'\\207\\100'; commit KOI8-R $'\\301'; commit unknown a
                """);
        pushAll();

        assertThat(read("log")
                        .getJson()
                        .get("commits")
                        .valueStream()
                        .map(commit -> commit.at("/author/name").asText()
                                + commit.get("message").asText().strip()))
                .containsExactlyElementsOf(
                        runGit("-C work log --format=%an%s").lines().toList());
    }

    @Test
    void servesRangesAndValidatesAfterAuthorizing() throws Exception {
        String url = "/api/v1" + APP + "/-/objects/" + runGit("-C work rev-parse main:README");
        TestFrontend.Response whole = frontend.sendGet(ADMIN_TOKEN, url).assertStatus(200);
        assertThat(whole.getHeader("X-Git-Object-Type")).isEqualTo("blob");
        assertThat(whole.getHeader("Cache-Control")).startsWith("private");

        for (var range : Map.of("1-2", "ir", "4-", "t\n", "-3", "st\n", "5-99", "\n", "-99", "first\n")
                .entrySet()) {
            assertThat(frontend.sendGet(ADMIN_TOKEN, url, "Range", "bytes=" + range.getKey())
                            .assertStatus(206)
                            .getText())
                    .isEqualTo(range.getValue());
        }
        assertThat(frontend.sendGet(ADMIN_TOKEN, url, "Range", "bytes=6-")
                        .assertStatus(416)
                        .getHeader("Content-Range"))
                .isEqualTo("bytes */6");
        frontend.sendGet(ADMIN_TOKEN, url, "Range", "bytes=1-2", "If-Range", "\"other\"")
                .assertStatus(200);
        frontend.sendGet(null, url, "If-None-Match", whole.getHeader("ETag")).assertStatus(401);

        Map<String, String> tags = new HashMap<>();
        for (String path : List.of("raw?path=README", "commit", "tree", "log", "diff", "archive")) {
            tags.put("/api/v1" + APP + "/-/" + path, read(path).getHeader("ETag"));
        }
        for (int expectedStatus : List.of(304, 200)) {
            for (var tag : tags.entrySet()) {
                frontend.sendGet(ADMIN_TOKEN, tag.getKey(), "If-None-Match", tag.getValue())
                        .assertStatus(expectedStatus);
            }
            commitFile("README", "status " + expectedStatus);
            pushAll();
        }
    }

    private static String generateDigits(int seed) {
        return new Random(seed)
                .ints(400_000, 0, 10)
                .mapToObj(digit -> digit + "\n")
                .collect(Collectors.joining());
    }
}
