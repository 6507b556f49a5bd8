package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import java.util.List;

/** Lists a page of repositories. It is not one instant, but each name is listed or omitted as of some instant. */
final class ListOperation extends Operation {
    ListOperation(ClientContext context, RepositoryName name) {
        super(context, name);
    }

    @Override
    List<RepositoryName> listRequiredNames() {
        return List.of();
    }

    @Override
    void execute(RepositoryStore store) {
        String after = random.nextBoolean(0.2) ? name.value() : "";
        int limit = random.nextInt(1, 10);
        List<Repository> page = store.list("", after, limit);
        List<RepositoryName> listedNames =
                page.stream().map(repository -> repository.getSettings().name()).toList();
        List<RepositoryName> expectedNames = context.model().listNames().stream()
                .filter(candidate -> candidate.value().compareTo(after) > 0
                        && (listedNames.contains(candidate) || !wasAbsent(candidate)))
                .limit(limit)
                .toList();
        checkInvariant(
                listedNames.equals(expectedNames), "P5: the listing has %s, expected %s", listedNames, expectedNames);
        page.forEach(this::matchSnapshot);
    }
}
