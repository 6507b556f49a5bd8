package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.ObjectId;
import java.nio.charset.Charset;
import java.time.DateTimeException;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.eclipse.jgit.lib.PersonIdent;
import org.jspecify.annotations.Nullable;

/** A commit, with its text decoded from the commit's own encoding. Only a signed one has the last two fields. */
public record CommitInfo(
        String id,
        String treeId,
        List<String> parentIds,
        @Nullable Person author,
        @Nullable Person committer,
        String message,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String signature,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String signedPayloadBase64) {
    /** {@code time} is in ISO 8601 form, with the person's offset. */
    public record Person(String name, String email, String time) {}

    /** The names that git's iconv knows and Java does not. */
    private static final Map<String, String> JAVA_ENCODINGS =
            Map.of("latin-1", "ISO-8859-1", "cp932", "windows-31j", "cp949", "x-windows-949");

    static CommitInfo from(Commit commit) {
        Commit text = convertToUtf8(commit);
        Optional<CommitSignature> signed =
                CommitSignature.parse(commit.getContent(), commit.getId().getFormat());
        return new CommitInfo(
                commit.getId().name(),
                commit.getTreeId().name(),
                commit.getParentIds().stream().map(ObjectId::name).toList(),
                parsePerson(text::parseAuthor),
                parsePerson(text::parseCommitter),
                text.parseMessage(),
                signed.map(parts -> Latin1Strings.toText(parts.signature())).orElse(null),
                signed.map(parts -> Base64.getEncoder()
                                .encodeToString(parts.payload().getBytes(ISO_8859_1)))
                        .orElse(null));
    }

    /** Old histories have dates and time zones that {@code java.time} refuses. They must not fail a page of the log. */
    private static @Nullable Person parsePerson(Supplier<@Nullable PersonIdent> parser) {
        try {
            PersonIdent person = parser.get();
            return person == null
                    ? null
                    : new Person(
                            person.getName(),
                            person.getEmailAddress(),
                            DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                                    person.getWhenAsInstant().atZone(person.getZoneId())));
        } catch (DateTimeException e) {
            return null;
        }
    }

    /** Returns UTF-8 for an unknown {@code encoding}. */
    static Charset resolveCharset(String encoding) {
        return Charset.forName(JAVA_ENCODINGS.getOrDefault(encoding.toLowerCase(Locale.ROOT), encoding), UTF_8);
    }

    /** JGit ignores the declared encoding of bytes that are also valid UTF-8, as all of ISO-2022-JP is. */
    static Commit convertToUtf8(Commit commit) {
        Charset charset = resolveCharset(requireNonNullElse(commit.parseEncodingName(), "utf-8"));
        if (charset.equals(UTF_8)) {
            return commit;
        }
        String content = new String(commit.getContent(), charset);
        // Like git, keep the bytes of a commit that is not in the encoding that it declares.
        return content.startsWith("tree ") && content.indexOf('\uFFFD') < 0
                ? new Commit(
                        commit.getId(),
                        content.replaceFirst("\nencoding [^\n]*", "").getBytes(UTF_8))
                : commit;
    }
}
