package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import com.google.protobuf.ByteString;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.TreeEntry;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.PersonIdent;
import org.jspecify.annotations.Nullable;

/** Creates commits on the heap of one request. Only a push of {@link #createPack} stores them. Not thread-safe. */
public final class CommitWriter {
    /**
     * One file to set, or to delete if {@code content} is null.
     *
     * @param mode null to keep the mode of an existing file
     */
    public record FileEdit(
            String path,
            @Nullable ByteString content,
            @Nullable Integer mode) {}

    private final StoreObjectReader reader;
    private final PersonIdent author;
    private final PersonIdent committer;

    public CommitWriter(RepositoryBrowser browser, PersonIdent author, PersonIdent committer) {
        reader = browser.getReader();
        this.author = author;
        this.committer = committer;
    }

    /** Creates a root commit if {@code parent} is null. */
    public Commit commitEdits(@Nullable Commit parent, List<FileEdit> edits, String message) throws IOException {
        TreeEntry oldRoot = parent == null ? TreeEntry.ABSENT : RepositoryBrowser.getRoot(parent);
        Map<String, TreeEntry> oldEntries = new TreeReader(reader)
                .findEntries(oldRoot, edits.stream().map(FileEdit::path).toList());
        Map<String, TreeEntry> files = new HashMap<>();
        for (FileEdit edit : edits) {
            if (files.put(edit.path(), createEntry(edit, oldEntries.getOrDefault(edit.path(), TreeEntry.ABSENT)))
                    != null) {
                throw createPathError(edit.path(), "has several changes");
            }
        }
        TreeEditor editor = new TreeEditor(reader, path -> {
            throw createPathError(path, "would be both a file and a directory");
        });
        return createCommit(editor.applyEdits(oldRoot, files), parent == null ? List.of() : List.of(parent), message);
    }

    public InputStream createPack() throws IOException {
        return reader.createPack();
    }

    Commit createCommit(TreeEntry root, List<Commit> parents, String message) throws IOException {
        StringBuilder text = new StringBuilder("tree " + root.id().name() + "\n");
        parents.forEach(parent -> text.append("parent " + parent.getId().name() + "\n"));
        text.append("author " + author.toExternalString() + "\ncommitter " + committer.toExternalString() + "\n\n");
        text.append(message.endsWith("\n") ? message : message + "\n");
        return addCommit(text.toString().getBytes(UTF_8));
    }

    /** Keeps the author and message of {@code original}, and drops its signature. */
    Commit copyCommit(Commit original, TreeEntry root, Commit parent) {
        // One encoding applies to the whole commit, and the committer is in UTF-8.
        Commit text =
                committer.toExternalString().matches("\\p{ASCII}*") ? original : CommitInfo.convertToUtf8(original);
        String[] parts = new String(text.getContent(), ISO_8859_1).split("\n\n", 2);
        List<String> headers = new ArrayList<>(
                List.of("tree " + root.id().name(), "parent " + parent.getId().name()));
        findHeader(parts[0], "author ").ifPresent(headers::add);
        headers.add("committer " + Latin1Strings.fromText(committer.toExternalString()));
        findHeader(parts[0], "encoding ").ifPresent(headers::add);
        return addCommit(
                (String.join("\n", headers) + "\n\n" + (parts.length > 1 ? parts[1] : "")).getBytes(ISO_8859_1));
    }

    private Commit addCommit(byte[] content) {
        return new Commit(reader.createObject(OBJ_COMMIT, content), content);
    }

    private TreeEntry createEntry(FileEdit edit, TreeEntry oldEntry) {
        if (edit.content() != null) {
            int mode = requireNonNullElse(edit.mode(), oldEntry.isBlob() ? oldEntry.mode() : FileMode.TYPE_FILE);
            return new TreeEntry(
                    mode, reader.createObject(OBJ_BLOB, edit.content().toByteArray()));
        }
        if (oldEntry.isAbsent() || oldEntry.isTree()) {
            throw createPathError(edit.path(), "is not a file, so it cannot be deleted");
        }
        return TreeEntry.ABSENT;
    }

    private static Optional<String> findHeader(String headers, String prefix) {
        return Arrays.stream(headers.split("\n", -1))
                .filter(line -> line.startsWith(prefix))
                .findFirst();
    }

    private static InvalidRequestException createPathError(String path, String reason) {
        return new InvalidRequestException("path '" + Latin1Strings.toText(path) + "' " + reason);
    }
}
