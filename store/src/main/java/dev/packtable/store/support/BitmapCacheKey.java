package dev.packtable.store.support;

import org.roaringbitmap.RoaringBitmap;

/** The key of a cached bitmap. Such a bitmap is shared, so nobody may modify it. */
public interface BitmapCacheKey extends SharedCache.Key<RoaringBitmap> {
    @Override
    default int getSizeBytes(RoaringBitmap value) {
        return getHeapBytes(value);
    }

    static int getHeapBytes(RoaringBitmap bitmap) {
        return bitmap.getSizeInBytes() + 48 * bitmap.getContainerCount();
    }
}
