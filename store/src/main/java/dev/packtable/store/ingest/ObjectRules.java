package dev.packtable.store.ingest;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.support.ScratchSpace;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import org.eclipse.jgit.errors.CorruptObjectException;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectChecker;
import org.eclipse.jgit.lib.ObjectId;

/**
 * The fsck rules for pushed objects. Not thread-safe. They accept the harmless defects that old histories carry, such
 * as zero-padded modes and malformed dates.
 */
final class ObjectRules {
    private final ObjectChecker structure = new ObjectChecker()
            .setAllowInvalidPersonIdent(true)
            .setIgnore(EnumSet.of(ObjectChecker.ErrorType.ZERO_PADDED_FILEMODE, ObjectChecker.ErrorType.BAD_UTF8));

    // Not used for whole trees, where this mode would refuse names that differ only in case.
    private final ObjectChecker dotGitAliases = new ObjectChecker()
            .setSafeForMacOS(true)
            .setIgnore(EnumSet.complementOf(EnumSet.of(ObjectChecker.ErrorType.HAS_DOTGIT)));

    void checkObject(ObjectId id, int type, ByteBuffer content) {
        if (type == OBJ_BLOB) {
            return;
        }
        try {
            structure.check(null, type, ScratchSpace.toArray(content));
        } catch (CorruptObjectException | IndexOutOfBoundsException e) {
            String defect = e instanceof IndexOutOfBoundsException ? "truncated" : e.getMessage();
            throw new InvalidRequestException(
                    Constants.typeString(type) + " " + id.name() + " fails fsck: " + defect, e);
        }
    }

    /** Refuses a file name that HFS+ or NTFS would take for {@code .git}. */
    void checkFileName(ObjectId treeId, byte[] name) {
        int start = 0;
        for (int end = 0; end <= name.length; end++) {
            if (end == name.length || name[end] == '\\' || name[end] == ':') {
                try {
                    dotGitAliases.checkPathSegment(name, start, end);
                } catch (CorruptObjectException e) {
                    throw new InvalidRequestException("tree " + treeId.name() + " fails fsck: " + e.getMessage(), e);
                }
                start = end < name.length && name[end] == '\\' ? end + 1 : start;
            }
        }
    }
}
