package dev.packtable.frontend.browse;

import dev.packtable.store.GitObject;
import dev.packtable.store.ObjectFormat;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.eclipse.jgit.lib.Constants;

/** Writes a pack without deltas. */
final class WholeObjectPack {
    private static final int VERSION = 2;

    private WholeObjectPack() {}

    static void write(ObjectFormat format, Collection<GitObject> objects, OutputStream output) throws IOException {
        MessageDigest digest = format.createDigest();
        DataOutputStream pack = new DataOutputStream(new DigestOutputStream(output, digest));
        pack.write(Constants.PACK_SIGNATURE);
        pack.writeInt(VERSION);
        pack.writeInt(objects.size());
        try (Deflater deflater = new Deflater()) {
            for (GitObject object : objects) {
                long headerByte = (object.getType() << 4) | (object.getSize() & 0xf);
                for (long size = object.getSize() >>> 4; size != 0; size >>>= 7) {
                    pack.write((int) headerByte | 0x80);
                    headerByte = size & 0x7f;
                }
                pack.write((int) headerByte);
                DeflaterOutputStream payload = new DeflaterOutputStream(pack, deflater, 8192);
                try (InputStream content = object.openStream()) {
                    content.transferTo(payload);
                }
                payload.finish();
                deflater.reset();
            }
        }
        output.write(digest.digest());
    }
}
