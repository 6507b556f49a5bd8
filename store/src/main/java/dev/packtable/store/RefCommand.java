package dev.packtable.store;

/** A compare-and-swap of one ref. The zero ID means "absent". */
public record RefCommand(String name, ObjectId oldId, ObjectId newId) {
    public boolean isCreate() {
        return oldId.equals(ObjectId.zeroId());
    }

    public boolean isDelete() {
        return newId.equals(ObjectId.zeroId());
    }
}
