package dev.packtable.frontend.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.frontend.browse.CommitWriter;
import dev.packtable.frontend.browse.RepositoryBrowser;
import dev.packtable.frontend.request.Json;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.frontend.request.RefUpdateJson;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.PersonIdent;
import org.jspecify.annotations.Nullable;

/** The bodies of the requests that create commits, and their validation. */
final class CommitRequests {
    private static final int MAX_PATH_BYTES = 4_096;
    private static final int MAX_PERSON_LENGTH = 1_000;

    enum Method {
        MERGE,
        SQUASH,
        REBASE
    }

    /** The fields that both requests have. */
    sealed interface Body {
        @Nullable
        String ref();

        @Nullable
        String oldId();

        boolean onCurrentTip();

        @Nullable
        String message();

        @Nullable
        Person author();

        @Nullable
        Person committer();

        default String getMessage() {
            String message = Json.requireField(message(), "message");
            if (message.isBlank() || message.indexOf(0) >= 0) {
                throw new InvalidRequestException("message must not be blank or have a NUL character");
            }
            return message;
        }

        default String getRefName() {
            return Latin1Strings.fromText(Json.requireField(ref(), "ref"));
        }

        /** Returns nothing for {@code on_current_tip}. */
        default Optional<ObjectId> findOldId() {
            if (!onCurrentTip()) {
                return Optional.of(RefUpdateJson.parseId(oldId(), "old_id"));
            }
            if (oldId() != null) {
                throw new InvalidRequestException("a request must have either old_id or \"on_current_tip\": true");
            }
            return Optional.empty();
        }

        /** Returns an empty string for no source. */
        default String getSourceName() {
            return "";
        }

        default boolean isDryRun() {
            return false;
        }

        default boolean isRebase() {
            return false;
        }

        default CommitWriter createWriter(RepositoryBrowser browser) {
            Instant now = Instant.now();
            Person author = Json.requireField(author(), "author");
            return new CommitWriter(
                    browser,
                    author.toIdent(now),
                    requireNonNullElse(committer(), author).toIdent(now));
        }
    }

    record CommitBody(
            @Nullable String ref,
            @Nullable String oldId,
            boolean onCurrentTip,
            @Nullable String message,
            @Nullable Person author,
            @Nullable Person committer,
            @Nullable List<Change> changes)
            implements Body {}

    record MergeBody(
            @Nullable String ref,
            @Nullable String oldId,
            boolean onCurrentTip,
            @Nullable String message,
            @Nullable Person author,
            @Nullable Person committer,
            @Nullable String revision,
            @Nullable String source,
            @Nullable Method method,
            boolean dryRun)
            implements Body {
        String getRevision() {
            return Latin1Strings.fromText(Json.requireField(revision, "revision"));
        }

        @Override
        public String getSourceName() {
            return requireNonNullElse(source, "");
        }

        @Override
        public boolean isDryRun() {
            return dryRun;
        }

        @Override
        public boolean isRebase() {
            return method == Method.REBASE;
        }
    }

    record Person(@Nullable String name, @Nullable String email) {
        PersonIdent toIdent(Instant time) {
            return new PersonIdent(checkField(name, "name"), checkField(email, "email"), time, ZoneOffset.UTC);
        }

        private static String checkField(@Nullable String value, String fieldName) {
            if (value == null
                    || value.isBlank()
                    || value.length() > MAX_PERSON_LENGTH
                    || !value.matches("[^<>\\p{Cntrl}]*")) {
                throw new InvalidRequestException("a person's " + fieldName + " must have 1 to " + MAX_PERSON_LENGTH
                        + " characters, without '<', '>' or control characters");
            }
            return value;
        }
    }

    record Change(
            @Nullable String path,
            @Nullable String pathBase64,
            @Nullable String contentBase64,
            @Nullable String mode,
            boolean delete) {
        CommitWriter.FileEdit toEdit() {
            if (delete == (contentBase64 != null) || (path == null) == (pathBase64 == null)) {
                throw new InvalidRequestException(
                        "a change must have either path or path_base64, and either content_base64 or \"delete\": true");
            }
            if (mode != null && !mode.matches("100644|100755|120000")) {
                throw new InvalidRequestException("mode must be 100644, 100755 or 120000");
            }
            return new CommitWriter.FileEdit(
                    checkPath(
                            path != null
                                    ? Latin1Strings.fromText(path)
                                    : decodeBase64(requireNonNull(pathBase64), "path_base64")
                                            .toString(ISO_8859_1)),
                    contentBase64 == null ? null : decodeBase64(contentBase64, "content_base64"),
                    mode == null ? null : Integer.parseInt(mode, 8));
        }

        /** The push checks the names themselves, as it does for any tree. */
        private static String checkPath(String bytes) {
            if (bytes.length() > MAX_PATH_BYTES || bytes.indexOf(0) >= 0 || ("/" + bytes + "/").contains("//")) {
                throw new InvalidRequestException(
                        "a path must have at most " + MAX_PATH_BYTES + " bytes, no NUL and no empty level");
            }
            return bytes;
        }

        /** Line breaks are allowed, since the {@code base64} command writes them. */
        private static ByteString decodeBase64(String text, String fieldName) {
            try {
                return UnsafeByteOperations.unsafeWrap(
                        Base64.getDecoder().decode(text.replace("\r", "").replace("\n", "")));
            } catch (IllegalArgumentException e) {
                throw new InvalidRequestException(fieldName + " is not valid Base64", e);
            }
        }
    }

    private CommitRequests() {}
}
