package dev.packtable.cli.backup;

import static org.eclipse.jgit.lib.Constants.R_HEADS;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.PoolClient;
import dev.packtable.cli.client.RequestException;
import dev.packtable.cli.transfer.Jobs;
import dev.packtable.frontend.request.Problem;
import dev.packtable.store.ObjectFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Copies what has changed in one pool: first the refs of each member, and then one pack of what they newly reach. */
record PoolBackup(PoolClient pool, DataFiles files, RefLayers refLayers, Jobs jobs) {
    private static final int MAX_ATTEMPT_COUNT = 5;

    /** A restore runs git once per pack, and git searches the packs one by one. */
    private static final int MAX_PACK_COUNT = 1_000;

    /** Smaller chains of packs are never replaced for their garbage. */
    private static final long MIN_REPLACED_BYTES = 16 << 20;

    @FunctionalInterface
    interface MemberLister {
        List<PoolClient.Member> listMembers() throws IOException, InterruptedException;
    }

    List<PoolClient.Member> listMembers() throws IOException, InterruptedException {
        return jobs.runJob(pool::listMembers).stream()
                .filter(member -> !ApiClient.getName(member.repository()).isStaging())
                .toList();
    }

    /** Returns the successor of {@code previous}. All its files are durable. */
    PoolManifest copyChanges(PoolManifest previous, List<PoolClient.Member> members)
            throws IOException, InterruptedException {
        return copyMembers(previous, members, this::listMembers, /* isWholePool= */ true);
    }

    /** Like {@link #copyChanges}, for the members from {@code lister} alone. The result keeps the packs and base refs of {@code previous}. */
    PoolManifest copySomeMembers(PoolManifest previous, MemberLister lister) throws IOException, InterruptedException {
        return copyMembers(previous, lister.listMembers(), lister, /* isWholePool= */ false);
    }

    private PoolManifest copyMembers(
            PoolManifest previous, List<PoolClient.Member> members, MemberLister lister, boolean isWholePool)
            throws IOException, InterruptedException {
        for (DataFile file : previous.listFiles()) {
            files.verifyDigest(file);
        }
        PoolManifest manifest = copyRefs(previous, members, isWholePool);
        for (int attempt = 1; ; attempt++) {
            try {
                return new PoolManifest(
                        copyObjects(previous, manifest, isWholePool), manifest.baseRefFiles(), manifest.members());
            } catch (RequestException e) {
                if (!e.isProblem(Problem.CONFLICT) || attempt == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
                // GC has removed a tip since its ref was read, so that repository is copied as of a later instant.
                manifest = copyRefs(manifest, lister.listMembers(), isWholePool);
            }
        }
    }

    private PoolManifest copyRefs(PoolManifest previous, List<PoolClient.Member> members, boolean isWholePool)
            throws IOException, InterruptedException {
        Map<String, PoolManifest.Member> previousById = new HashMap<>();
        previous.members().forEach(member -> previousById.put(member.getId(), member));
        boolean hasNewFork = members.stream()
                .skip(1)
                .anyMatch(member -> !previousById.containsKey(ApiClient.getId(member.repository())));
        List<DataFile> baseRefFiles = isWholePool && hasNewFork
                ? copyBaseRefs(members.getFirst(), previous.baseRefFiles())
                : previous.baseRefFiles();
        Map<String, PoolManifest.Member> copyByKey = new ConcurrentHashMap<>();
        jobs.forEach(members, member -> {
            PoolManifest.Member known = previousById.get(ApiClient.getId(member.repository()));
            if (known != null && known.fingerprint().equals(member.fingerprint())) {
                copyByKey.put(
                        member.key(), new PoolManifest.Member(member.repository(), member.fingerprint(), known.refs()));
                return;
            }
            Optional<PoolClient.MemberWithRefs> current = jobs.runJob(() -> pool.findMember(member.key()));
            if (current.isPresent()) {
                StoredRefs refs = refLayers.writeRefs(
                        current.get().refs(),
                        known == null ? baseRefFiles : known.refs().layerFiles());
                PoolClient.Member state = current.get().member();
                copyByKey.put(member.key(), new PoolManifest.Member(state.repository(), state.fingerprint(), refs));
            }
        });
        List<PoolManifest.Member> copies = members.stream()
                .map(member -> copyByKey.get(member.key()))
                .filter(Objects::nonNull)
                .toList();
        return new PoolManifest(previous.packs(), baseRefFiles, copies);
    }

    private List<DataFile> copyBaseRefs(PoolClient.Member upstream, List<DataFile> previousFiles)
            throws IOException, InterruptedException {
        Map<String, String> refs = new HashMap<>();
        jobs.runJob(() -> pool.findMember(upstream.key())).ifPresent(member -> refs.putAll(member.refs()));
        refs.keySet().removeIf(name -> !name.startsWith(R_HEADS) && !name.startsWith(R_TAGS));
        return refLayers.writeRefs(refs, previousFiles).layerFiles();
    }

    /** Returns packs that hold all that the members of {@code current} reach. */
    private List<DataFile> copyObjects(PoolManifest previous, PoolManifest current, boolean isWholePool)
            throws IOException, InterruptedException {
        Set<String> tips = refLayers.collectTips(current.listRefs());
        Set<String> haves = refLayers.collectTips(previous.listRefs());
        Set<String> wants = new HashSet<>(tips);
        wants.removeAll(haves);
        if (wants.isEmpty()) {
            return previous.packs();
        } else if (isWholePool
                && shouldReplacePacks(previous.packs(), current.members().getFirst())) {
            return List.of(fetchPack(current.getObjectFormat(), tips, Set.of()));
        }
        List<DataFile> packs = new ArrayList<>(previous.packs());
        packs.add(fetchPack(current.getObjectFormat(), wants, haves));
        return packs;
    }

    /** Without a new chain now and then, a prune could never delete a pack of a live pool. */
    boolean shouldReplacePacks(List<DataFile> packs, PoolManifest.Member member)
            throws IOException, InterruptedException {
        long packBytes = packs.stream().mapToLong(DataFile::sizeBytes).sum();
        return packs.size() >= MAX_PACK_COUNT
                || (packBytes >= MIN_REPLACED_BYTES
                        && jobs.runJob(() -> pool.api().findRepository(member.getName()))
                                .filter(repository -> packBytes
                                        > 2
                                                * repository
                                                        .requiredAt("/pool/stored_bytes")
                                                        .asLong())
                                .isPresent());
    }

    private DataFile fetchPack(ObjectFormat format, Set<String> wants, Set<String> haves)
            throws IOException, InterruptedException {
        return jobs.runJob(() -> files.writeFile("pack", output -> pool.fetchPack(format, wants, haves, output)));
    }
}
