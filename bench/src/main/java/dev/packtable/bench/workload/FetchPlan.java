package dev.packtable.bench.workload;

import dev.packtable.testkit.client.GitClient;
import dev.packtable.testkit.client.ReceivedPack;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.pack.ObjectId;
import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a fetch sends, and the objects that it must receive. */
record FetchPlan(Collection<ObjectId> wants, List<ObjectId> haves, List<String> options, ObjectSet expected) {
    static final List<String> DEPTH_ONE_OPTIONS = List.of("include-tag", "deepen 1");

    /** Fetches the pack, and checks its trailer and object count. */
    ReceivedPack fetchPack(GitClient client, String repository, @Nullable WritableByteChannel copy) throws IOException {
        ReceivedPack pack = client.fetchPack(wants, haves, options, copy);
        if (pack.objectCount() != expected.count()) {
            throw new WrongAnswerException(
                    "%s: a fetch with %d wants, %d haves and options %s has %d objects, expected %d"
                            .formatted(
                                    repository,
                                    wants.size(),
                                    haves.size(),
                                    options,
                                    pack.objectCount(),
                                    expected.count()));
        }
        return pack;
    }
}
