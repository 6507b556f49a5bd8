package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;
import static org.eclipse.jgit.lib.Constants.R_HEADS;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Creates a repository with the visible branches and tags of another. */
final class ForkOperation extends Operation {
    private final RepositoryName forkName;
    private final SettingsChange change;
    private @Nullable RepositorySettings approvedParentSettings;

    ForkOperation(ClientContext context, RepositoryName parentName, RepositoryName forkName) {
        super(context, parentName);
        this.forkName = forkName;
        change = SettingsChange.createRandom(random, null);
    }

    @Override
    Optional<RepositoryName> findNewName() {
        return Optional.of(forkName);
    }

    @Override
    void execute(RepositoryStore store) {
        checkAcknowledged(store.fork(name, forkName, parent -> approvedParentSettings = parent.getSettings(), change));
    }

    @Override
    void checkEffect(Transition transition) {
        ModelRepository fork = transition.after();
        ModelRepository parent = context.model().findRepository(name).orElse(null);
        checkInvariant(
                transition.isCreation()
                        && parent != null
                        && parent.settings().equals(approvedParentSettings)
                        && parent.pool().equals(fork.pool()),
                "forking %s, approved with %s, caused %s",
                parent,
                approvedParentSettings,
                transition);
        RepositorySettings settings =
                change.apply(SettingsChange.ofDefaultBranch(parent.settings().chosenDefaultBranch())
                        .apply(RepositorySettings.createDefault(forkName)));
        checkInvariant(
                fork.settings().equals(settings) && fork.refLog().isEmpty(),
                "the fork is %s, expected %s",
                fork,
                settings);
        checkInvariant(
                listStates(name).stream()
                        .anyMatch(state -> state.id().equals(parent.id())
                                && fork.refs().equals(selectInheritedRefs(state, parent.settings()))),
                "P6: the fork %s does not have the visible refs of any of %s",
                fork,
                listStates(name));
        recordOutcome(Coverage.Outcome.REPOSITORY_FORKED);
    }

    private static Map<String, ModelObject> selectInheritedRefs(ModelRepository parent, RepositorySettings settings) {
        Map<String, ModelObject> refs = new TreeMap<>(parent.refs());
        refs.keySet()
                .removeIf(refName ->
                        settings.isHidden(refName) || !(refName.startsWith(R_HEADS) || refName.startsWith(R_TAGS)));
        return refs;
    }
}
