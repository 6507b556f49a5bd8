package dev.packtable.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import org.junit.jupiter.api.Test;

class RocksStoreTest {
    @Test
    void readOnlyDirectoryIsADiskFailureUnlikeAMissingPermission() {
        assertThat(RocksStore.isDiskFailure(new FileSystemException("data/raft", null, "Read-only file system")))
                .isTrue();
        assertThat(RocksStore.isDiskFailure(new AccessDeniedException("data/raft")))
                .isFalse();
    }
}
