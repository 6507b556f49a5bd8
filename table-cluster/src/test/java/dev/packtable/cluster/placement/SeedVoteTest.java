package dev.packtable.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cluster.proto.MapRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeedVoteTest {
    @Test
    void initialMapOfEmptiedSeedDoesNotHideNewerMap() {
        MapRecord initialMap = MapRecord.newBuilder().setEpoch(1).build();
        MapRecord currentMap =
                MapRecord.newBuilder().setEpoch(9).setClusterId(7).build();
        SeedVote vote = new SeedVote(List.of("emptied"));
        vote.recordAnswer("emptied", 0);

        assertThat(vote.selectMap(initialMap)).contains(initialMap);
        assertThat(vote.selectMap(currentMap)).contains(currentMap);
    }
}
