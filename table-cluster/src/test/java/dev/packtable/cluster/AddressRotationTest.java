package dev.packtable.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses real sockets, since the handshake refuses an address that leads to another node. */
class AddressRotationTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("key");

    @Test
    void runningClientFollowsNodesThatTakeEachOthersAddresses(@TempDir Path directory) throws IOException {
        try (LocalCluster cluster = new LocalCluster(directory, 3)) {
            MetadataTable table = cluster.connect().getMetadataTable();
            table.write(KEY, List.of(), List.of(new Mutation.Put(KEY, KEY)));
            List<Member> rotated = IntStream.range(0, 3)
                    .mapToObj(index -> new Member(
                            cluster.getMember(index).id(),
                            cluster.getMember(index).zone(),
                            cluster.getMember((index + 1) % 3).address()))
                    .toList();

            IntStream.range(0, 3).forEach(cluster::stopNode);
            for (int index = 0; index < 3; index++) {
                cluster.startNodeAt(index, rotated.get(index).address(), rotated);
            }
            cluster.waitUntilReady();

            assertThat(table.readCell(KEY, KEY)).isPresent();
        }
    }
}
