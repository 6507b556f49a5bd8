package dev.packtable.cli.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.eclipse.jgit.lib.Constants.R_HEADS;

import dev.packtable.cli.support.Subprocess;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.RepositoryName;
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

/** Runs stock git on one repository, with the credentials of one endpoint. */
public record Git(Path gitDirectory, Endpoint endpoint) {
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

    /** Returns the branch that HEAD names, without {@code refs/heads/}, unless HEAD is detached. */
    public Optional<String> findHeadBranch() throws IOException, InterruptedException {
        String target = Latin1Strings.toText(
                runUnchecked("symbolic-ref", "--quiet", "HEAD").output());
        return target.startsWith(R_HEADS) ? Optional.of(target.substring(R_HEADS.length())) : Optional.empty();
    }

    /** Returns, by name, the object ID of each local ref that starts with one of {@code prefixes}, or of all refs. */
    public Map<String, String> listLocalRefs(String... prefixes) throws IOException, InterruptedException {
        Stream<String> arguments =
                Stream.concat(Stream.of("for-each-ref", "--format=%(objectname)%09%(refname)"), Stream.of(prefixes));
        return parseRefs(run(arguments.toArray(String[]::new)));
    }

    public Map<String, String> listRemoteRefs(RepositoryName name) throws IOException, InterruptedException {
        return parseRefs(run("ls-remote", "--refs", endpoint.getGitUrl(name)));
    }

    private static Map<String, String> parseRefs(String output) {
        return output.lines()
                .map(line -> line.split("\t", 2))
                .collect(Collectors.toMap(fields -> fields[1], fields -> fields[0]));
    }

    /**
     * Streams a thin pack of what {@code wants} reach and {@code haves} do not. A have need not exist here. If git fails,
     * it prints its error and the pack is truncated.
     */
    public InputStream openPack(Collection<String> wants, Collection<String> haves)
            throws IOException, InterruptedException {
        String lookups = runWithInput(
                String.join("\n", Set.copyOf(haves)), "cat-file", "--batch-check=^%(objectname)", "--buffer");
        Stream<String> revisions =
                Stream.concat(wants.stream().distinct(), lookups.lines().filter(line -> line.startsWith("^")));
        Process process = createProcess("pack-objects", "--revs", "--thin", "--delta-base-offset", "--stdout", "-q")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (OutputStream input = process.getOutputStream()) {
            input.write(revisions.collect(Collectors.joining("\n", "", "\n")).getBytes(ISO_8859_1));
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
