package dev.packtable.store.ingest;

import com.google.protobuf.ByteString;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.support.Codecs;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Optional;

/**
 * Locates the cell of a quarantine, which stays in its pool if the repository is detached.
 *
 * @param member the repository when the quarantine was written
 * @param createdAs identifies that repository in any pool
 */
record QuarantineId(long epochMillis, long nonce, MemberId member, ByteString createdAs) {
    private static final int MEMBER_OFFSET = 2 * Long.BYTES;

    /** Returns nothing for an ID without a repository, which a front end issued at cluster version 2. */
    static Optional<QuarantineId> parse(String text) {
        ByteString bytes = ByteString.fromHex(text);
        if (bytes.size() <= MEMBER_OFFSET) {
            return Optional.empty();
        }
        ByteBuffer input = bytes.asReadOnlyByteBuffer();
        MemberId member = MemberId.parse(bytes.substring(MEMBER_OFFSET));
        return Optional.of(new QuarantineId(
                input.getLong(),
                input.getLong(),
                member,
                bytes.substring(MEMBER_OFFSET + member.toBytes().size())));
    }

    String format() {
        return HexFormat.of()
                .formatHex(Codecs.encodeLongs(epochMillis, nonce)
                        .concat(member.toBytes())
                        .concat(createdAs)
                        .toByteArray());
    }

    ByteString getKey() {
        return PoolCell.QUARANTINE.getKey(member.member(), epochMillis, nonce);
    }
}
