package dev.packtable.frontend.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.browse.CommitInfo;
import dev.packtable.frontend.browse.RepositoryBrowser;
import dev.packtable.frontend.request.Json;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.GitObject;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.TreeEntry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/** Reads many commits and files with the round trips of one. File contents are streamed, so they can have any size. */
final class BatchEndpoint {
    private static final int MAX_ITEM_COUNT = 1_000;

    record BatchBody(
            @Nullable List<String> commits, @Nullable List<FileRequest> files) {}

    record FileRequest(@Nullable String revision, @Nullable String path, byte @Nullable [] pathBase64) {
        String getRevision() {
            return Latin1Strings.fromText(requireNonNullElse(revision, Constants.HEAD));
        }

        String getPath() {
            if (path != null && pathBase64 != null) {
                throw new InvalidRequestException("a file has either path or path_base64");
            }
            return pathBase64 == null
                    ? Latin1Strings.fromText(Json.requireField(path, "path"))
                    : new String(pathBase64, StandardCharsets.ISO_8859_1);
        }
    }

    record BatchJson(List<@Nullable CommitInfo> commits, List<@Nullable FileJson> files) {}

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record FileJson(
            String path,
            @Nullable String pathBase64,
            String id,
            @JsonSerialize(using = ContentSerializer.class) GitObject contentBase64) {}

    static final class ContentSerializer extends JsonSerializer<GitObject> {
        @Override
        public void serialize(GitObject blob, JsonGenerator output, SerializerProvider provider) throws IOException {
            RequestCancellation.checkCancelled();
            try (InputStream content = blob.openStream()) {
                output.writeBinary(content, -1);
            }
        }
    }

    private final RepositoryAccess access;

    BatchEndpoint(RepositoryAccess access) {
        this.access = access;
    }

    void readBatch(ApiCall call) throws IOException {
        BatchBody body = call.readQueryBody(BatchBody.class);
        List<String> commits = requireNonNullElse(body.commits(), List.<String>of()).stream()
                .map(Latin1Strings::fromText)
                .toList();
        List<FileRequest> files = requireNonNullElse(body.files(), List.of());
        if (commits.size() + files.size() > MAX_ITEM_COUNT) {
            throw new InvalidRequestException(
                    "commits and files must have at most " + MAX_ITEM_COUNT + " elements in all");
        }
        call.permit().runWithCpuPermit(() -> {
            RepositoryBrowser browser = BrowserPair.open(call, access, "").target();
            Map<String, ObjectId> targets = browser.findTargets(
                    Stream.concat(commits.stream(), files.stream().map(FileRequest::getRevision))
                            .toList());
            List<@Nullable CommitInfo> commitItems = new ArrayList<>();
            for (String revision : commits) {
                ObjectId id = targets.get(revision);
                commitItems.add(id == null ? null : browser.findCommitInfo(id));
            }
            call.sendJson(new BatchJson(commitItems, findFiles(call, browser, files, targets)));
        });
    }

    private static List<@Nullable FileJson> findFiles(
            ApiCall call, RepositoryBrowser browser, List<FileRequest> files, Map<String, ObjectId> targets)
            throws IOException {
        List<TreeEntry> roots = new ArrayList<>();
        for (FileRequest file : files) {
            ObjectId id = targets.get(file.getRevision());
            roots.add(id == null ? TreeEntry.ABSENT : browser.readRoot(id));
        }
        List<String> paths = files.stream().map(FileRequest::getPath).toList();
        List<TreeEntry> entries = browser.findEntries(roots, paths);
        browser.prefetchObjects(entries.stream().filter(TreeEntry::isBlob).map(TreeEntry::id));
        List<@Nullable FileJson> items = new ArrayList<>();
        long contentBytes = 0;
        for (int i = 0; i < entries.size(); i++) {
            if (entries.get(i).isBlob()) {
                GitObject blob = browser.getObject(entries.get(i).id());
                contentBytes += blob.getSize();
                items.add(new FileJson(
                        Latin1Strings.toText(paths.get(i)),
                        Latin1Strings.toBase64UnlessUtf8(paths.get(i)),
                        entries.get(i).id().name(),
                        blob));
            } else {
                items.add(null);
            }
        }
        if (contentBytes > ConditionalResponses.MAX_SMALL_OBJECT_BYTES) {
            call.acquireSlot(Workload.DOWNLOAD);
        }
        return items;
    }
}
