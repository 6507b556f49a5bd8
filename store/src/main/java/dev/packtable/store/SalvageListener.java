package dev.packtable.store;

import java.io.IOException;
import java.nio.file.Path;

/** Receives the results of a salvage, each as soon as it exists. */
public interface SalvageListener {
    void onChange(SalvagedRepository repository);

    /**
     * Returns a new file for a pack of the readable objects that a ref is about to lose, or that GC is about to remove.
     * Together with the lost objects from any clone, they restore the former refs.
     */
    Path createPackFile(int objectCount) throws IOException;
}
