package dev.packtable.bench.workload;

import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;

/** A summary of a set of object IDs that ignores order. The summaries of disjoint sets add up. */
public record ObjectSet(int count, long checksum) {
    public static final ObjectSet EMPTY = new ObjectSet(0, 0);

    public static ObjectSet of(ObjectId id) {
        return new ObjectSet(1, id.getPrefix());
    }

    /** Summarizes the output of {@code git rev-list --objects} with {@code arguments}. */
    public static ObjectSet listObjects(Subprocess git, Object... arguments) throws IOException {
        return git.withArguments("rev-list", "--objects", "--no-object-names")
                .run(arguments)
                .lines()
                .map(line -> of(ObjectId.fromString(line)))
                .reduce(EMPTY, ObjectSet::plus);
    }

    public ObjectSet plus(ObjectSet disjoint) {
        return new ObjectSet(count + disjoint.count, checksum + disjoint.checksum);
    }

    public ObjectSet minus(ObjectSet subset) {
        return new ObjectSet(count - subset.count, checksum - subset.checksum);
    }
}
