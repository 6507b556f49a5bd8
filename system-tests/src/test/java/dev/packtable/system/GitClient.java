package dev.packtable.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.testkit.pack.ObjectFormat;
import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Stock git in one directory, isolated from the user's and the system's configuration. */
record GitClient(Path directory, Protocol protocol, Map<String, String> environment) {
    private static final String PROGRAM_VARIABLE = "PACKTABLE_TEST_GIT";

    static GitClient initBare(Path directory, Protocol protocol) throws IOException {
        GitClient git = new GitClient(Files.createDirectories(directory), protocol, Map.of());
        git.run("init", "--bare", "--template=", "--initial-branch=main");
        return git;
    }

    /** Returns a client for a new, empty directory beside this one. */
    GitClient createSibling() throws IOException {
        return new GitClient(Files.createTempDirectory(directory.getParent(), "clone-"), protocol, environment);
    }

    GitClient cloneFrom(String url, String... options) throws IOException {
        GitClient clone = createSibling();
        clone.run(Stream.concat(Stream.of("clone", "--template=", url, "."), Stream.of(options))
                .toArray(String[]::new));
        return clone;
    }

    GitClient withEnvironment(String name, Object value) {
        Map<String, String> extended = new HashMap<>(environment);
        extended.put(name, value.toString());
        return new GitClient(directory, protocol, extended);
    }

    GitClient withProgram(String gitProgram) {
        return withEnvironment(PROGRAM_VARIABLE, gitProgram);
    }

    String run(String... arguments) {
        return execute(arguments).expectSuccess();
    }

    Execution execute(String... arguments) {
        return executeWithInput(new byte[0], arguments);
    }

    Execution executeWithInput(byte[] input, String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                environment.getOrDefault(PROGRAM_VARIABLE, "git"),
                "-c",
                "protocol.version=" + protocol.getVersion(),
                "-c",
                "maintenance.auto=false"));
        command.addAll(List.of(arguments));
        ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
        builder.environment().keySet().removeIf(name -> name.startsWith("GIT_"));
        builder.environment().putAll(Subprocess.GIT_ENVIRONMENT);
        builder.environment().put(ObjectFormat.VARIABLE, ObjectFormat.NAME);
        builder.environment().putAll(environment);
        return Execution.run(builder, input);
    }

    void setRef(String name, RawObject target) {
        setRefs(Map.of(name, target));
    }

    /** Stores everything that the targets reach, then sets the refs. Each {@code char} of a name is one byte. */
    void setRefs(Map<String, RawObject> targets) {
        executeWithInput(
                        new PackBuilder()
                                .addAll(RawObject.collectClosure(targets.values()))
                                .build(),
                        "index-pack",
                        "--stdin")
                .expectSuccess();
        StringBuilder commands = new StringBuilder();
        targets.forEach((name, target) -> commands.append("update %s\0%s\0\0".formatted(name, target.getId())));
        executeWithInput(commands.toString().getBytes(ISO_8859_1), "update-ref", "-z", "--stdin")
                .expectSuccess();
    }

    List<String> listRefs() {
        return run("for-each-ref", "--format=%(objectname)%09%(refname)")
                .lines()
                .toList();
    }

    List<String> listRemoteRefs(String url) {
        return run("ls-remote", "--refs", url).lines().toList();
    }

    /** Returns the IDs of all stored objects, reachable or not. */
    Set<String> listStoredObjects() {
        return run("cat-file", "--batch-all-objects", "--batch-check=%(objectname)")
                .lines()
                .collect(Collectors.toSet());
    }

    /** Returns the IDs of the objects that refs reach. One that a partial clone lacks has the prefix {@code ?}. */
    Set<String> listReachableObjects() {
        return run("rev-list", "--objects", "--all", "--no-object-names", "--missing=print")
                .lines()
                .collect(Collectors.toSet());
    }

    /** Asserts that a mirror of {@code url} has exactly this repository's refs, and exactly the objects that they reach. */
    void assertMirroredBy(String url) throws IOException {
        GitClient mirror = cloneFrom(url, "--mirror");
        assertThat(mirror.listRefs()).isEqualTo(listRefs());
        assertThat(mirror.listStoredObjects()).isEqualTo(listReachableObjects());
    }
}
