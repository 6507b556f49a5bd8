package dev.packtable.store.format;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.RequestCpu;
import dev.packtable.store.RequestMemory;
import dev.packtable.store.support.ScratchSpace;
import java.nio.ByteBuffer;
import org.eclipse.jgit.lib.StoredConfig;
import org.eclipse.jgit.util.SystemReader;
import org.eclipse.jgit.util.sha1.SHA1;
import org.eclipse.jgit.util.sha1.Sha1CollisionException;

/** Finds the traces of a SHA-1 collision attack. It takes about 7 times as long as {@link ObjectHasher.DEFAULT}. */
public final class CollisionDetector {
    static {
        // JGit would otherwise run the git binary to find the host's configuration, which can turn detection off.
        SystemReader.setInstance(new SystemReader.Delegate(SystemReader.getInstance()) {
            @Override
            public StoredConfig getUserConfig() {
                return new EmptyConfig();
            }
        });
    }

    private CollisionDetector() {}

    public static void checkObject(int type, ByteBuffer content) {
        RequestCpu.compute(content.remaining(), () -> computeDigest(type, content));
    }

    private static byte[] computeDigest(int type, ByteBuffer content) {
        SHA1 digest = SHA1.newInstance().setDetectCollision(true);
        digest.update(ObjectFormat.encodeHeader(type, content.remaining()));
        for (int offset = content.position(); offset < content.limit(); offset += RequestMemory.SMALL_BYTES) {
            RequestCancellation.checkCancelled();
            int length = Math.min(RequestMemory.SMALL_BYTES, content.limit() - offset);
            digest.update(ScratchSpace.toArray(content.slice(offset, length)));
        }
        try {
            return digest.digest();
        } catch (Sha1CollisionException e) {
            throw new InvalidRequestException("an object is part of a SHA-1 collision attack", e);
        }
    }

    private static final class EmptyConfig extends StoredConfig {
        @Override
        public void load() {}

        @Override
        public void save() {}
    }
}
