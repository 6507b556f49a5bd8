package dev.packtable.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Two clients that run the same commands: one against packtable, and one against stock git's server as the oracle. */
final class ClientPair {
    private static final double MAX_OBJECT_COUNT_RATIO = 1.1;
    private static final Pattern PACK_HEADER = Pattern.compile("PACK\0\0\0\2(....)", Pattern.DOTALL);

    private final GitClient oracle;
    private final String oracleUrl;
    private final String url;
    private final GitClient expectedClient;
    private final GitClient actualClient;
    private final List<List<String>> transcript = new ArrayList<>();
    private Set<String> storedObjects = Set.of();

    /** The repository at {@code url} must have the refs of {@code oracle} during each transfer. */
    ClientPair(GitClient oracle, String url) throws IOException {
        this.oracle = oracle;
        this.url = url;
        this.expectedClient = oracle.createSibling();
        this.actualClient = oracle.createSibling();
        this.oracleUrl = StockGitServer.serveRepository(oracle);
    }

    GitClient getActualClient() {
        return actualClient;
    }

    boolean isCloned() {
        return Files.exists(expectedClient.directory().resolve(".git"));
    }

    boolean isShallow() {
        return Files.exists(expectedClient.directory().resolve(".git/shallow"));
    }

    /** Clones on the first call, and fetches on later ones. Stock git's server must accept {@code options}. */
    void transferAndCompare(List<String> options) {
        assertThat(tryTransferAndCompare(options))
                .as("stock git accepts %s", transcript)
                .isTrue();
    }

    /** Returns false, having compared nothing, if the command fails against stock git's server. */
    boolean tryTransferAndCompare(List<String> options) {
        boolean isClone = !isCloned();
        List<String> deepenedIds = options.stream().anyMatch(option -> option.matches("--deepen=.*|--unshallow"))
                ? readShallowIds()
                : List.of();
        AtomicBoolean isAccepted = new AtomicBoolean();
        int expectedCount = countReceivedObjects(
                expectedClient,
                git -> isAccepted.set(
                        runTransfer(git, isClone, oracleUrl, options).exitCode() == 0));
        transcript.add(options);
        if (!isAccepted.get()) {
            return false;
        }
        int actualCount = countReceivedObjects(
                actualClient, git -> runTransfer(git, isClone, url, options).expectSuccess());

        String description = oracle.protocol() + " " + transcript;
        List<String> refs = actualClient.listRefs();
        assertThat(refs).as("refs after %s", description).isEqualTo(expectedClient.listRefs());
        assertThat(actualClient.listReachableObjects())
                .as("reachable objects after %s", description)
                .containsExactlyInAnyOrderElementsOf(expectedClient.listReachableObjects());
        assertThat(actualCount).as("objects sent for %s", description).isLessThanOrEqualTo((int)
                (expectedCount * MAX_OBJECT_COUNT_RATIO));
        Set<String> newObjects = takeNewObjects();
        assertThat(newObjects).as("objects counted in the pack trace").hasSizeLessThanOrEqualTo(actualCount);
        assertThat(listUnwantedObjects(newObjects, refs, deepenedIds))
                .as("objects that no want reaches after %s", description)
                .isEmpty();
        return true;
    }

    private static Execution runTransfer(GitClient git, boolean isClone, String url, List<String> options) {
        // Git's tag following can miss objects that it has just unpacked, so it must keep every pack, whatever its
        // size.
        Stream<String> command = isClone
                ? Stream.of("clone", "--template=", "--no-checkout", url, ".")
                : Stream.of("-c", "fetch.unpackLimit=1", "fetch", "origin");
        return git.withEnvironment("GIT_TRACE_PACKET", git.directory() + ".trace")
                .execute(Stream.concat(command, options.stream()).toArray(String[]::new));
    }

    /** A deepening fetch asks for the parents of all these commits, even of one that none of the client's refs reaches. */
    private List<String> readShallowIds() {
        try {
            return isShallow() ? Files.readAllLines(expectedClient.directory().resolve(".git/shallow")) : List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Set<String> takeNewObjects() {
        Set<String> previousObjects = storedObjects;
        storedObjects = actualClient.listStoredObjects();
        return storedObjects.stream()
                .filter(id -> !previousObjects.contains(id))
                .collect(Collectors.toSet());
    }

    /** Every want ends up as a ref of the client. A tag that was sent along need not, so stock git's are exempt too. */
    private Set<String> listUnwantedObjects(Set<String> newObjects, List<String> refs, List<String> deepenedIds) {
        String wants = Stream.concat(
                        refs.stream().map(ref -> ref.substring(0, ref.indexOf('\t'))), deepenedIds.stream())
                .collect(Collectors.joining("\n"));
        Set<String> unwanted = new HashSet<>(newObjects);
        oracle.executeWithInput(
                        wants.getBytes(US_ASCII),
                        "rev-list",
                        "--objects",
                        "--no-object-names",
                        "--ignore-missing",
                        "--stdin")
                .expectSuccess()
                .lines()
                .forEach(unwanted::remove);
        unwanted.removeIf(id -> oracle.run("cat-file", "-t", id).equals("tag")
                && expectedClient.listStoredObjects().contains(id));
        return unwanted;
    }

    /** Returns the sum of the object counts of the packs that git receives during {@code transfer}. */
    static int countReceivedObjects(GitClient git, Consumer<GitClient> transfer) {
        try {
            Path traceFile = Files.createTempFile(git.directory().getParent(), "received-", ".pack");
            transfer.accept(git.withEnvironment("GIT_TRACE_PACKFILE", traceFile));
            return PACK_HEADER
                    .matcher(Files.readString(traceFile, ISO_8859_1))
                    .results()
                    .mapToInt(header -> ByteBuffer.wrap(header.group(1).getBytes(ISO_8859_1))
                            .getInt())
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
