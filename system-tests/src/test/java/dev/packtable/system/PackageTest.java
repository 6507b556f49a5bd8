package dev.packtable.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bin/package} in a checkout whose build is one empty jar, and its archive with a stub of {@code java}. */
class PackageTest {
    private static final String JAVA_STUB = """
            #!/bin/sh
            while [ "$1" != -cp ]; do shift; done
            ls "${2%/*}"
            """;

    @TempDir
    Path directory;

    @Test
    void archiveExtractedOverAnotherReleaseRunsOnlyItsOwnJars() throws IOException {
        writeFile("jdk/release", "JAVA_VERSION=\"25\"\n");
        writeFile("jdk/bin/java", JAVA_STUB);
        runScript("chmod +x jdk/bin/java");
        writeFile("installation/lib/cli/packtable-0.3.0.jar", "");
        createArchive("1.0.0");
        createArchive("2.0.0");

        for (String version : List.of("1.0.0", "2.0.0", "1.0.0")) {
            runScript(
                    "tar -xzf %1$s/dist/packtable-%1$s.tar.gz -C installation --strip-components=1".formatted(version));

            assertThat(runScript("JAVA_HOME=$PWD/jdk installation/bin/packtable --version"))
                    .isEqualTo("packtable-" + version + ".jar");
        }
    }

    /** The checkout's directory is named {@code version}. */
    private void createArchive(String version) throws IOException {
        writeFile(version + "/pom.xml", "  <version>" + version + "</version>\n");
        for (String path : List.of(
                "README.md",
                "CHANGELOG.md",
                "store/pom.xml",
                "store/src/main/protobuf/store.proto",
                "dist/lib/native/library.so",
                "dist/lib/cli/packtable-" + version + ".jar")) {
            writeFile(version + "/" + path, "");
        }
        runScript("""
                cd %s
                cp -R "$SCRIPT_DIRECTORY" bin
                source bin/common.sh
                compute_source_checksum >dist/lib/source-checksum
                bin/package
                """.formatted(version));
    }

    private void writeFile(String relativePath, String content) throws IOException {
        Path file = directory.resolve(relativePath);
        Files.createDirectories(file.getParent());
        Files.writeString(file, content);
    }

    private String runScript(String script) {
        ProcessBuilder builder = new ProcessBuilder("bash", "-ec", script).directory(directory.toFile());
        builder.environment()
                .put("SCRIPT_DIRECTORY", Path.of("../bin").toAbsolutePath().toString());
        return Execution.run(builder, new byte[0]).expectSuccess();
    }
}
