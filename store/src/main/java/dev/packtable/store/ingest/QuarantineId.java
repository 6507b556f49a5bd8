package dev.packtable.store.ingest;

import com.google.protobuf.ByteString;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.support.Codecs;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * Locates the cell of a quarantine, which stays in its pool if the repository is detached.
 *
 * @param member the repository when the quarantine was written
 * @param createdAs identifies that repository in any pool
 */
record QuarantineId(long epochMillis, long nonce, MemberId member, ByteString createdAs) {
    private static final int SHORT_FORM_BYTES = 2 * Long.BYTES;

    /** The short form has no repository, and refers to {@code state} in its current pool. */
    static QuarantineId parse(String text, RepositoryState state) {
        ByteString bytes = ByteString.fromHex(text);
        ByteBuffer input = bytes.asReadOnlyByteBuffer();
        long epochMillis = input.getLong();
        long nonce = input.getLong();
        if (!input.hasRemaining()) {
            return new QuarantineId(epochMillis, nonce, state.getId(), state.getCreatedAs());
        }
        MemberId member = MemberId.parse(bytes.substring(SHORT_FORM_BYTES));
        return new QuarantineId(
                epochMillis,
                nonce,
                member,
                bytes.substring(SHORT_FORM_BYTES + member.toBytes().size()));
    }

    static boolean isShortForm(String text) {
        return text.length() == 2 * SHORT_FORM_BYTES;
    }

    String format(boolean isShortForm) {
        ByteString shortForm = Codecs.encodeLongs(epochMillis, nonce);
        ByteString bytes =
                isShortForm ? shortForm : shortForm.concat(member.toBytes()).concat(createdAs);
        return HexFormat.of().formatHex(bytes.toByteArray());
    }

    ByteString getKey() {
        return PoolCell.QUARANTINE.getKey(member.member(), epochMillis, nonce);
    }
}
