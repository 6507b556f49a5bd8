package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.store.ObjectId;
import dev.packtable.store.TreeEntry;
import java.security.MessageDigest;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;

/** Identifies the content of a commit's archive, which {@code export-subst} makes depend on the refs too. */
public final class ArchiveVersion {
    /** A larger tree is assumed to use {@code export-subst}. */
    private static final int MAX_SEARCHED_PATH_COUNT = 200_000;

    private ArchiveVersion() {}

    /** Returns an ID that changes whenever the archive does. */
    public static ObjectId compute(RepositoryBrowser browser, Commit commit) {
        boolean mayUseSubstitution = mayUseSubstitution(browser.getReader(), commit);
        // The download can then be queued for minutes.
        browser.getReader().releaseWorkingMemory();
        if (!mayUseSubstitution) {
            return commit.getId();
        }
        MessageDigest digest = commit.getId().getFormat().createDigest();
        Consumer<String> addLine = line -> digest.update((line + "\n").getBytes(ISO_8859_1));
        addLine.accept(commit.getId().name() + " " + browser.getRefs().getHeadTarget());
        browser.getRefs()
                .streamRefs("", "")
                .forEach(ref -> addLine.accept(ref.id().name() + " " + ref.name()));
        // Abbreviations also depend on the objects of hidden refs.
        Stream.concat(Stream.of(commit.getId(), commit.getTreeId()), commit.getParentIds().stream())
                .map(browser.getHistory()::abbreviateId)
                .forEach(addLine);
        return ObjectId.fromRaw(digest.digest());
    }

    private static boolean mayUseSubstitution(StoreObjectReader reader, Commit commit) {
        Iterator<PathChange> paths =
                new TreeReader(reader).compareTrees(TreeEntry.ABSENT, RepositoryBrowser.getRoot(commit));
        Set<ObjectId> searchedIds = new HashSet<>();
        for (int count = 0; count < MAX_SEARCHED_PATH_COUNT && paths.hasNext(); count++) {
            PathChange path = paths.next();
            if (path.newEntry().isBlob()
                    && TreePaths.getName(path.newPath()).equals(Constants.DOT_GIT_ATTRIBUTES)
                    && searchedIds.add(path.newEntry().id())
                    && new String(
                                    reader.readContent(
                                            reader.getObject(path.newEntry().id())),
                                    ISO_8859_1)
                            .contains("export-subst")) {
                return true;
            }
        }
        return paths.hasNext();
    }
}
