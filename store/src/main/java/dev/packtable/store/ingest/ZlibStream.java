package dev.packtable.store.ingest;

import java.nio.ByteBuffer;

/**
 * A valid zlib stream of a pack.
 *
 * @param inflatedPrefix the first inflated bytes, which hold the sizes if the stream is a delta
 */
record ZlibStream(long deflatedSize, long inflatedSize, ByteBuffer inflatedPrefix) {}
