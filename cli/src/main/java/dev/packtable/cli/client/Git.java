package dev.packtable.cli.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.eclipse.jgit.lib.Constants.R_HEADS;

import dev.packtable.cli.support.Subprocess;
import dev.packtable.store.ObjectFormat;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs stock git on one repository, with the credentials of {@code endpoint} if it is not null. */
public record Git(Path gitDirectory, @Nullable Endpoint endpoint) {
    public Git(Path gitDirectory) {
        this(gitDirectory, null);
    }

    public void initBareRepository(ObjectFormat format) throws IOException, InterruptedException {
        run("init", "--bare", "--template=", "--object-format=" + format.getName());
    }

    /** Returns git's output, one {@code char} per byte, or throws {@link CommandException} with its error output. */
    public String run(String... arguments) throws IOException, InterruptedException {
        return runWithInput("", arguments);
    }

    public String runWithInput(String input, String... arguments) throws IOException, InterruptedException {
        return Subprocess.run(createProcess(arguments), input).getOutputOrThrow("git " + arguments[0]);
    }

    public Subprocess.Result runUnchecked(String... arguments) throws IOException, InterruptedException {
        return Subprocess.run(createProcess(arguments), "");
    }

    /** Returns the bytes of the branch that HEAD names, without {@code refs/heads/}, unless HEAD is detached. */
    public Optional<String> findHeadBranch() throws IOException, InterruptedException {
        String target = runUnchecked("symbolic-ref", "--quiet", "HEAD").output();
        return target.startsWith(R_HEADS) ? Optional.of(target.substring(R_HEADS.length())) : Optional.empty();
    }

    /** Returns, by name, the object ID of each local ref that starts with one of {@code prefixes}, or of all refs. */
    public Map<String, String> listLocalRefs(String... prefixes) throws IOException, InterruptedException {
        Stream<String> arguments =
                Stream.concat(Stream.of("for-each-ref", "--format=%(objectname)%09%(refname)"), Stream.of(prefixes));
        return run(arguments.toArray(String[]::new))
                .lines()
                .map(line -> line.split("\t", 2))
                .collect(Collectors.toMap(fields -> fields[1], fields -> fields[0]));
    }

    /** Returns the type of each object that one of {@code revisions} names here, by ID. */
    public Map<String, String> findObjectTypes(Collection<String> revisions) throws IOException, InterruptedException {
        if (revisions.isEmpty()) {
            return Map.of();
        }
        return runWithInput(
                        String.join("\n", Set.copyOf(revisions)),
                        "cat-file",
                        "--batch-check=%(objectname) %(objecttype)",
                        "--buffer")
                .lines()
                .distinct()
                .map(line -> line.split(" ", 2))
                .filter(fields -> !fields[1].equals("missing"))
                .collect(Collectors.toMap(fields -> fields[0], fields -> fields[1]));
    }

    /** Fetches what {@code wants} reach into one pack, and changes no ref. */
    public void fetchObjects(String url, Collection<String> wants) throws IOException, InterruptedException {
        if (wants.isEmpty()) {
            return;
        }
        Subprocess.Result result = Subprocess.run(
                createProcess(
                        "-c",
                        "fetch.unpackLimit=1",
                        "fetch",
                        "--quiet",
                        "--no-tags",
                        "--no-auto-gc",
                        "--no-write-fetch-head",
                        "--stdin",
                        url),
                String.join("\n", wants));
        if (result.exitCode() != 0) {
            throw RequestException.fromGitError("git fetch failed: " + result.errorOutput());
        }
    }

    /** Adds the objects of a pack, which may be thin, and hashes each. They are not synced to disk. */
    public void indexPack(Path packFile) throws IOException, InterruptedException {
        ProcessBuilder builder = createProcess("-c", "core.fsync=none", "index-pack", "--stdin", "--fix-thin");
        Subprocess.run(builder.redirectInput(packFile.toFile()), "").getOutputOrThrow("git index-pack of " + packFile);
    }

    /** Returns the input that makes {@code rev-list} or {@code pack-objects} select what only {@code wants} reach. */
    public static String formatRange(Collection<String> wants, Collection<String> haves) {
        return Stream.concat(wants.stream(), haves.stream().map("^"::concat))
                .collect(Collectors.joining("\n", "", "\n"));
    }

    /**
     * Streams a thin pack of what {@code wants} reach and {@code haves} do not. If git fails, it prints its error and the
     * pack is truncated.
     */
    public InputStream openPack(Collection<String> wants, Collection<String> haves) throws IOException {
        Process process = createProcess("pack-objects", "--revs", "--thin", "--delta-base-offset", "--stdout", "-q")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (OutputStream input = process.getOutputStream()) {
            input.write(formatRange(wants, haves).getBytes(ISO_8859_1));
        }
        return process.getInputStream();
    }

    private ProcessBuilder createProcess(String... arguments) {
        List<String> command = new ArrayList<>(
                List.of("git", "--git-dir=" + gitDirectory.toAbsolutePath(), "-c", "core.hooksPath=/dev/null"));
        command.addAll(List.of(arguments));
        ProcessBuilder builder = new ProcessBuilder(command);
        Map<String, String> environment = builder.environment();
        environment.put("GIT_TERMINAL_PROMPT", "0");
        // Replace refs and grafts would hide parts of the stored history.
        environment.put("GIT_NO_REPLACE_OBJECTS", "1");
        environment.put("GIT_GRAFT_FILE", "");
        environment.put("GIT_DEFAULT_REF_FORMAT", "files");
        if (endpoint == null) {
            return builder;
        }
        // The header is scoped to the endpoint, so a URL rewrite in the repository's config cannot redirect the token.
        environment.put("GIT_CONFIG_COUNT", "1");
        environment.put("GIT_CONFIG_KEY_0", "http." + endpoint.url() + ".extraHeader");
        environment.put("GIT_CONFIG_VALUE_0", "Authorization: Bearer " + endpoint.token());
        Path caFile = endpoint.caFile();
        if (caFile != null) {
            environment.put("GIT_SSL_CAINFO", caFile.toAbsolutePath().toString());
        }
        return builder;
    }
}
