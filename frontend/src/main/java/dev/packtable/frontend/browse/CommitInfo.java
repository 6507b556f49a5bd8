package dev.packtable.frontend.browse;

import java.time.DateTimeException;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.revwalk.RevCommit;
import org.jspecify.annotations.Nullable;

/** A commit, with its text decoded from the commit's own encoding. */
public record CommitInfo(
        String id,
        String treeId,
        List<String> parentIds,
        @Nullable Person author,
        @Nullable Person committer,
        String message) {
    /** {@code time} is in ISO 8601 form, with the person's offset. */
    public record Person(String name, String email, String time) {}

    static CommitInfo from(RevCommit commit) {
        return new CommitInfo(
                commit.name(),
                commit.getTree().name(),
                Arrays.stream(commit.getParents()).map(ObjectId::name).toList(),
                parsePerson(commit::getAuthorIdent),
                parsePerson(commit::getCommitterIdent),
                commit.getFullMessage());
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
}
