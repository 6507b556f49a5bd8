package dev.packtable.bench.workload;

import dev.packtable.bench.host.GitHost;
import dev.packtable.testkit.client.Retry;
import dev.packtable.testkit.process.Parallel;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** A repository, first in {@code members}, and its forks. */
public record Pool(List<HostedRepository> members) {
    /** Models {@code owner/upstream} and its forks. Pools with the same base and seed get the same commits. */
    public static Pool createModel(String owner, BaseHistory base, int forkCount, long seed) {
        return new Pool(IntStream.rangeClosed(0, forkCount)
                .mapToObj(i -> new HostedRepository(formatName(owner, i), base, (seed << 24) + i + 1))
                .toList());
    }

    /** Returns the name of the member with {@code memberIndex}, where 0 is the upstream repository. */
    public static String formatName(String owner, int memberIndex) {
        return owner + (memberIndex == 0 ? "/upstream" : "/fork-" + memberIndex);
    }

    public HostedRepository getUpstream() {
        return members.getFirst();
    }

    public List<String> listNames() {
        return members.stream().map(HostedRepository::getName).toList();
    }

    /** Imports the base history, forks it, and gives every member {@code commitCount} commits of its own. */
    public void createRepositories(GitHost host, int commitCount) throws IOException {
        importHistory(host);
        createForks(host, commitCount);
    }

    public void importHistory(GitHost host) throws IOException {
        String upstream = getUpstream().getName();
        host.createRepository(upstream, getUpstream().getBase().defaultBranch());
        if (!host.tryCopyRepository(getUpstream().getBase().gitDirectory(), upstream)) {
            Retry.runUntilAccepted(() -> getUpstream().getBase().pushAllRefs(host, upstream));
        }
    }

    public void createForks(GitHost host, int commitCount) throws IOException {
        String upstream = getUpstream().getName();
        Parallel.forEach(
                members.subList(1, members.size()),
                fork -> Retry.runUntilAccepted(() -> host.forkRepository(upstream, fork.getName())));
        Parallel.forEach(
                members,
                member -> Retry.callUntilAccepted(
                        () -> member.prepareCommits(host, 0, commitCount).execute()));
    }
}
