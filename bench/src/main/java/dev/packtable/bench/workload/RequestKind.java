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
    BLOBLESS("blobless clone", 0),
    SHALLOW_UPDATE("depth-1 update", 0),
    BLOB("single blob", 0),
    CREATE_BRANCH("branch creation", 0),
    FORCE_PUSH("force push", 0),
    DELETE_BRANCH("branch deletion", 0),
    DEFAULT_BRANCH_PUSH("default-branch push", 0);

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
        return !isPush() && this != POLL;
    }

    public boolean isPush() {
        return this == PUSH
                || this == CREATE_BRANCH
                || this == FORCE_PUSH
                || this == DELETE_BRANCH
                || this == DEFAULT_BRANCH_PUSH;
    }

    public boolean isClone() {
        return this == CLONE || this == DEPTH_ONE || this == SINGLE_BRANCH || this == BLOBLESS;
    }

    public String getLabel() {
        return label;
    }
}
