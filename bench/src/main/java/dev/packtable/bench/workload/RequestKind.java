package dev.packtable.bench.workload;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** One git command. */
public enum RequestKind {
    CLONE("full clone", 1),
    PUSH("small push", 7),
    DEPTH_ONE("depth-1 clone", 10),
    FETCH("incremental fetch", 25),
    POLL("ref poll", 70),
    SINGLE_BRANCH("single-branch clone", 0),
    BLOBLESS("blobless clone", 0);

    private final String label;
    private final int countPerUnit;

    RequestKind(String label, int countPerUnit) {
        this.label = label;
        this.countPerUnit = countPerUnit;
    }

    /** Returns the requests of one unit of the hosting mix. */
    public static List<RequestKind> listUnitRequests() {
        return Stream.of(values())
                .flatMap(kind -> Collections.nCopies(kind.countPerUnit, kind).stream())
                .toList();
    }

    public int getCountPerUnit() {
        return countPerUnit;
    }

    public boolean fetchesPack() {
        return this != PUSH && this != POLL;
    }

    public boolean isClone() {
        return fetchesPack() && this != FETCH;
    }

    public String getLabel() {
        return label;
    }
}
