package dev.packtable.chaos.check;

import dev.packtable.chaos.record.Operation;
import dev.packtable.chaos.record.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Relates the names that one repository may have had. The workload renames only to new names. */
final class Renames {
    private final Map<String, String> originalNames = new HashMap<>();

    Renames(List<Operation> history) {
        for (Operation operation : history) {
            if (operation.request() instanceof Request.CopyRepository copy
                    && copy.removesSource()
                    && operation.response().outcome().mayHaveEffect()) {
                originalNames.put(copy.repository(), getOriginalName(copy.source()));
            }
        }
    }

    String getOriginalName(String name) {
        return originalNames.getOrDefault(name, name);
    }
}
