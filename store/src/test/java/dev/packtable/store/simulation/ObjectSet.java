package dev.packtable.store.simulation;

import java.util.BitSet;
import java.util.Collection;
import java.util.function.BiConsumer;

/** An immutable set of objects, by {@link ModelObject#index}. */
record ObjectSet(BitSet indexes) {
    static final ObjectSet EMPTY = new ObjectSet(new BitSet());

    static ObjectSet of(Collection<ModelObject> objects) {
        BitSet indexes = new BitSet();
        objects.forEach(object -> indexes.set(object.index));
        return new ObjectSet(indexes);
    }

    static ObjectSet ofClosure(Collection<ModelObject> tips) {
        BitSet indexes = new BitSet();
        tips.forEach(tip -> indexes.or(tip.closure.indexes));
        return new ObjectSet(indexes);
    }

    boolean contains(ModelObject object) {
        return indexes.get(object.index);
    }

    boolean containsAll(ObjectSet other) {
        return other.subtract(this).isEmpty();
    }

    boolean isEmpty() {
        return indexes.isEmpty();
    }

    ObjectSet union(ObjectSet other) {
        return combineWith(other, BitSet::or);
    }

    ObjectSet intersect(ObjectSet other) {
        return combineWith(other, BitSet::and);
    }

    ObjectSet subtract(ObjectSet other) {
        return combineWith(other, BitSet::andNot);
    }

    @Override
    public String toString() {
        return indexes.toString();
    }

    private ObjectSet combineWith(ObjectSet other, BiConsumer<BitSet, BitSet> operator) {
        BitSet result = new BitSet();
        result.or(indexes);
        operator.accept(result, other.indexes);
        return new ObjectSet(result);
    }
}
