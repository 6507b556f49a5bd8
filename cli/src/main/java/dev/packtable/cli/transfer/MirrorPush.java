package dev.packtable.cli.transfer;

import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.Git;
import dev.packtable.cli.client.GitTransport;
import dev.packtable.cli.client.PackVerifier;
import dev.packtable.cli.support.CommandException;
import dev.packtable.store.PushTooLargeException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;

/**
 * Does what {@code git push --mirror} does, and then reads back what it sent. Over HTTP, git compares each refspec with
 * each ref, which takes it 10 s for 4,000 refs. Here it only builds the pack.
 *
 * @param partRefPrefix starts the names of the temporary refs of a split push
 * @param pushApi returns the client for each atomic change, after {@code beforePush}
 * @param beforePush gets each atomic change before it is sent
 */
record MirrorPush(
        Git source,
        GitTransport target,
        String partRefPrefix,
        Supplier<ApiClient> pushApi,
        Jobs.Action<RefChange> beforePush) {

    /** A front end holds all commands of a push in memory. */
    private static final int MAX_COMMAND_COUNT = 100_000;

    MirrorPush(Git source, GitTransport target, Jobs.Action<RefChange> beforePush) {
        this(source, target, Constants.R_REFS, target::api, beforePush);
    }

    /**
     * Changes the target's refs from {@code oldRefs} to {@code newRefs}, which must differ. Both map names to object IDs.
     * The change is atomic unless it exceeds the limits of one push. Returns the server's warnings.
     */
    List<String> pushRefs(Map<String, String> oldRefs, Map<String, String> newRefs)
            throws IOException, InterruptedException {
        RefChange change = new RefChange(source, oldRefs, newRefs);
        String zeroId = target.format().getZeroId().name();
        List<String> commands = change.listChangedNames().stream()
                .map(name -> oldRefs.getOrDefault(name, zeroId) + " " + newRefs.getOrDefault(name, zeroId) + " " + name)
                .toList();
        if (commands.size() > MAX_COMMAND_COUNT) {
            return pushInTwoSteps(change, change.splitByNames().orElseThrow());
        }
        beforePush.accept(change);
        try {
            return sendPush(commands, change);
        } catch (CommandException e) {
            if (!String.valueOf(e.getMessage()).contains(PushTooLargeException.ADVICE)) {
                throw e;
            }
            return pushInTwoSteps(change, change.splitByObjects(partRefPrefix).orElseThrow(() -> e));
        }
    }

    private List<String> pushInTwoSteps(RefChange change, Map<String, String> intermediateRefs)
            throws IOException, InterruptedException {
        List<String> warnings = pushRefs(change.oldRefs(), intermediateRefs);
        return Stream.concat(warnings.stream(), pushRefs(intermediateRefs, change.newRefs()).stream())
                .toList();
    }

    private List<String> sendPush(List<String> commands, RefChange change) throws IOException, InterruptedException {
        GitTransport pushTarget = new GitTransport(pushApi.get(), target.name(), target.format());
        Set<String> wants = change.listWants();
        if (wants.isEmpty()) {
            return pushTarget.pushImport(commands, InputStream.nullInputStream());
        }
        Set<String> haves = change.findHaves();
        try (InputStream pack = source.openPack(wants, haves)) {
            // The header follows git's object enumeration, during which the push should not hold a slot of the front
            // end.
            byte[] header = pack.readNBytes(PackVerifier.HEADER_BYTES);
            if (header.length < PackVerifier.HEADER_BYTES) {
                throw new CommandException("git pack-objects cannot read the history in " + source.gitDirectory());
            }
            List<String> warnings =
                    pushTarget.pushImport(commands, new SequenceInputStream(new ByteArrayInputStream(header), pack));
            // With haves, git may send more objects than are needed, and the server returns only those.
            verifyReadable(wants, haves, haves.isEmpty() ? PackVerifier.parseObjectCount(header) : 0);
            return warnings;
        }
    }

    /** Fetches the history of {@code wants}. That of {@code haves} is left out, or each fork would cost a full clone. */
    void verifyReadable(Set<String> wants, Set<String> haves, int expectedObjectCount)
            throws IOException, InterruptedException {
        if (!target.reachesAll(wants)) {
            throw new CommandException("the push was accepted, but its tips cannot be read back");
        }
        PackVerifier verifier = new PackVerifier(target.format());
        target.fetchPack(wants, haves.isEmpty() ? Set.of() : findBoundary(wants, haves), verifier);
        int objectCount = verifier.finishPack();
        if (objectCount < expectedObjectCount) {
            throw new CommandException(
                    "only " + objectCount + " of " + expectedObjectCount + " pushed objects can be read back");
        }
    }

    /** Returns the newest commits that both sets reach. The push can have made the haves themselves unreachable. */
    private Set<String> findBoundary(Set<String> wants, Set<String> haves) throws IOException, InterruptedException {
        Set<String> boundary = new HashSet<>();
        source.findObjectTypes(wants.stream().map(id -> id + "^{}").toList()).forEach((id, type) -> {
            if (type.equals(Constants.TYPE_COMMIT)) {
                boundary.add(id);
            }
        });
        source.runWithInput(Git.formatRange(boundary, haves), "rev-list", "--boundary", "--stdin")
                .lines()
                .forEach(line -> {
                    if (line.startsWith("-")) {
                        boundary.add(line.substring(1));
                    } else {
                        boundary.remove(line);
                    }
                });
        return boundary;
    }
}
