package dev.packtable.store;

import static dev.packtable.store.JgitIds.fromJgit;
import static dev.packtable.store.JgitIds.toJgit;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.store.format.EntryHeader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.eclipse.jgit.dircache.DirCache;
import org.eclipse.jgit.dircache.DirCacheEntry;
import org.eclipse.jgit.internal.storage.dfs.DfsRepositoryDescription;
import org.eclipse.jgit.internal.storage.dfs.InMemoryRepository;
import org.eclipse.jgit.internal.storage.pack.PackWriter;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.NullProgressMonitor;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.TagBuilder;
import org.eclipse.jgit.revwalk.ObjectWalk;
import org.eclipse.jgit.revwalk.RevObject;
import org.eclipse.jgit.storage.pack.PackConfig;
import org.eclipse.jgit.transport.PackedObjectInfo;

/** A client's objects, built and packed by JGit, which is also the oracle for reachability. */
public final class TestHistory {
    private final InMemoryRepository repository = createRepository();
    private final ObjectInserter inserter = repository.newObjectInserter();
    private final Map<ObjectId, Map<String, String>> filesByCommit = new HashMap<>();
    private int clockSeconds;

    static InMemoryRepository createRepository() {
        return new InMemoryRepository(new DfsRepositoryDescription("test"));
    }

    /** Returns text that is long enough for an edit of it to be packed as a delta. */
    public static String createText(int seed) {
        return new Random(seed).longs(40).mapToObj(Long::toHexString).collect(Collectors.joining("\n"));
    }

    /** Returns incompressible content, with one byte in each {@code char}. */
    public static String createRandomBytes(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return new String(bytes, ISO_8859_1);
    }

    /** Commits the union of the parents' files with {@code changes}. An empty content deletes a file. */
    public ObjectId createCommit(Map<String, String> changes, ObjectId... parents) throws IOException {
        Map<String, String> files = new TreeMap<>();
        Arrays.stream(parents).forEach(parent -> getFiles(parent).forEach(files::putIfAbsent));
        files.putAll(changes);
        files.values().removeIf(String::isEmpty);
        DirCache index = DirCache.newInCore();
        var builder = index.builder();
        for (var file : files.entrySet()) {
            DirCacheEntry entry = new DirCacheEntry(file.getKey());
            entry.setFileMode(FileMode.REGULAR_FILE);
            entry.setObjectId(toJgit(createBlob(file.getValue())));
            builder.add(entry);
        }
        builder.finish();
        CommitBuilder commit = new CommitBuilder();
        commit.setTreeId(index.writeTree(inserter));
        Arrays.stream(parents).forEach(parent -> commit.addParentId(toJgit(parent)));
        commit.setAuthor(createIdentity());
        commit.setCommitter(commit.getAuthor());
        ObjectId id = fromJgit(inserter.insert(commit));
        filesByCommit.put(id, files);
        return id;
    }

    /** Commits edits, reverts, deletions and copies among a few paths, so that objects recur. */
    public ObjectId createRandomCommit(Random random, ObjectId... parents) throws IOException {
        Map<String, String> changes = new HashMap<>();
        for (int i = random.nextInt(4); i >= 0; i--) {
            int file = random.nextInt(12);
            String path = "d" + random.nextInt(3) + "/" + (file % 2 == 0 ? "sub/" : "") + "f" + file;
            changes.put(path, random.nextInt(8) == 0 ? "" : createText(file) + random.nextInt(20));
        }
        return createCommit(changes, parents);
    }

    public ObjectId createBlob(String content) throws IOException {
        return fromJgit(inserter.insert(OBJ_BLOB, content.getBytes(ISO_8859_1)));
    }

    public ObjectId createTag(ObjectId target, int type) throws IOException {
        TagBuilder tag = new TagBuilder();
        tag.setObjectId(toJgit(target), type);
        tag.setTag("tag");
        tag.setTagger(createIdentity());
        return fromJgit(inserter.insert(tag));
    }

    public long sumReachableSizes(Collection<ObjectId> tips) throws IOException {
        long sizeBytes = 0;
        for (ObjectId id : listReachable(tips)) {
            sizeBytes += repository.open(toJgit(id)).getSize();
        }
        return sizeBytes;
    }

    public byte[] readObject(ObjectId id) throws IOException {
        inserter.flush();
        return repository.open(toJgit(id)).getBytes();
    }

    public ObjectId getTree(ObjectId commit) throws IOException {
        try (ObjectWalk walk = createWalk()) {
            return fromJgit(walk.parseCommit(toJgit(commit)).getTree());
        }
    }

    public Set<ObjectId> listReachable(Collection<ObjectId> tips) throws IOException {
        Set<ObjectId> ids = new HashSet<>();
        try (ObjectWalk walk = createWalk()) {
            for (ObjectId tip : tips) {
                walk.markStart(walk.parseAny(toJgit(tip)));
            }
            for (RevObject object = walk.next(); object != null; object = walk.next()) {
                ids.add(fromJgit(object));
            }
            for (RevObject object = walk.nextObject(); object != null; object = walk.nextObject()) {
                ids.add(fromJgit(object));
            }
        }
        return ids;
    }

    public byte[] createThinPack(Collection<ObjectId> wants, Collection<ObjectId> haves) throws IOException {
        inserter.flush();
        PackConfig config = new PackConfig();
        config.setThreads(1);
        config.setReuseDeltas(false);
        config.setReuseObjects(false);
        try (PackWriter writer = new PackWriter(config, repository.newObjectReader())) {
            writer.setThin(true);
            writer.setDeltaBaseAsOffset(true);
            writer.preparePack(NullProgressMonitor.INSTANCE, toJgit(wants), toJgit(haves));
            ByteArrayOutputStream pack = new ByteArrayOutputStream();
            writer.writePack(NullProgressMonitor.INSTANCE, NullProgressMonitor.INSTANCE, pack);
            return pack.toByteArray();
        }
    }

    /** Indexes {@code pack} as a client that has exactly what {@code haves} reach, and returns the IDs of its entries. */
    public List<ObjectId> indexPack(byte[] pack, Collection<ObjectId> haves) throws IOException {
        return List.copyOf(parsePack(pack, haves).keySet());
    }

    /** Like {@link #indexPack}, but also returns the header of each entry. */
    public Map<ObjectId, EntryHeader> parsePack(byte[] pack, Collection<ObjectId> haves) throws IOException {
        try (InMemoryRepository client = createRepository();
                ObjectInserter clientInserter = client.newObjectInserter()) {
            if (!haves.isEmpty()) {
                clientInserter
                        .newPackParser(new ByteArrayInputStream(createThinPack(haves, List.of())))
                        .parse(NullProgressMonitor.INSTANCE);
            }
            var parser = clientInserter.newPackParser(new ByteArrayInputStream(pack));
            parser.setAllowThin(true);
            parser.setNeedNewObjectIds(true);
            parser.parse(NullProgressMonitor.INSTANCE);
            List<ObjectId> ids = new ArrayList<>();
            parser.getNewObjectIds().forEach(id -> ids.add(fromJgit(id)));
            assertThat(Set.copyOf(ids))
                    .as("distinct objects")
                    .hasSize(ByteBuffer.wrap(pack).getInt(8));
            return parseHeaders(pack, parser.getSortedObjectList(null));
        }
    }

    /** Asserts that bases precede their deltas, which other clients than JGit need. */
    private static Map<ObjectId, EntryHeader> parseHeaders(byte[] pack, List<PackedObjectInfo> objects) {
        Map<ObjectId, Integer> offsets = new HashMap<>();
        objects.stream()
                .filter(object -> object.getOffset() < pack.length - OBJECT_ID_LENGTH)
                .forEach(object -> offsets.put(fromJgit(object), (int) object.getOffset()));
        Map<ObjectId, EntryHeader> headers = new HashMap<>();
        offsets.forEach((id, offset) -> {
            EntryHeader header = EntryHeader.parse(ByteBuffer.wrap(pack).position(offset)::get, ObjectFormat.SHA_1);
            assertThat(offsets.getOrDefault(header.baseId(), 0))
                    .as("offset of the base of %s", id)
                    .isLessThan(offset);
            headers.put(id, header);
        });
        return headers;
    }

    private Map<String, String> getFiles(ObjectId commit) {
        return filesByCommit.get(commit);
    }

    private ObjectWalk createWalk() throws IOException {
        inserter.flush();
        return new ObjectWalk(repository);
    }

    private PersonIdent createIdentity() {
        return new PersonIdent(
                "test", "test@example.com", Instant.ofEpochSecond(1_000_000 + clockSeconds++), ZoneOffset.UTC);
    }
}
