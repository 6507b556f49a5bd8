package dev.packtable.cli.admin;

import dev.packtable.cli.support.PrivateFiles;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.SalvageListener;
import dev.packtable.store.SalvagedRepository;
import dev.packtable.store.chunk.PoolId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Prints what the salvage of one pool changes, and adds the affected repositories to {@code changedNames}. */
record SalvagePrinter(PoolId pool, Path packDirectory, Set<RepositoryName> changedNames) implements SalvageListener {
    @Override
    public void onChange(SalvagedRepository repository) {
        changedNames.add(repository.name());
        repository.losses().forEach(loss -> System.out.println(repository.name() + ": " + describeLoss(loss)));
        for (RefCommand update : repository.refUpdates()) {
            System.out.printf(
                    "%s: %s %s (was %s)%n",
                    repository.name(),
                    Latin1Strings.toText(update.name()),
                    update.isDelete()
                            ? "deleted"
                            : "moved back to " + update.newId().name(),
                    update.oldId().name());
        }
    }

    @Override
    public Path createPackFile(int objectCount) throws IOException {
        Path file = Files.createTempFile(packDirectory, "pool-" + pool + "-", ".pack");
        PrivateFiles.syncPath(packDirectory);
        System.out.printf("Saving %d objects of the history to be removed in %s%n", objectCount, file);
        return file;
    }

    private static String describeLoss(SalvagedRepository.Loss loss) {
        return switch (loss) {
            case NAME -> "had lost its name, or its deletion was lost; restored as a private repository";
            case ID -> "its deletion or detach was lost, and another repository has its ID; it has a new one";
            case DETACH -> "the new pool of its detach is lost or lacks history; restored as it was before the detach";
            case SETTINGS ->
                "its settings may be older than they were; compare them with the forge's records, and update it with --confirm-settings";
            case PUBLIC_ACCESS -> "was public; private until you update it with --public true";
            case FORCE_PUSH -> "allowed force pushes; refuses them until you update it with --allow-force-push true";
            case OBJECT_NUMBERS -> "object numbers of refs repaired; those refs keep their IDs";
            case REF_SNAPSHOT -> "refs rebuilt from the ref log; those that it inherited as a fork may be gone";
            case REF_LOG -> "records of the ref log are lost";
        };
    }
}
