package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.store.NameTakenException;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryNotFoundException;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.Tables;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.memory.InMemoryContentTable;
import dev.packtable.table.memory.InMemoryMetadataTable;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Passes names between empty repositories of both object formats, under the faults of {@link Simulation}, which has one format. */
class FormatSimulationTest {
    private static final int SEED_COUNT = 200;
    private static final int FRONTEND_COUNT = 3;
    private static final int ROUND_COUNT = 40;
    private static final List<RepositoryName> NAMES =
            List.of(new RepositoryName("test/a"), new RepositoryName("test/b"));
    private static final ByteString EPOCH_PARTITION = ByteString.copyFromUtf8("object_format");
    private static final Map<Threshold, Integer> THRESHOLDS = Arrays.stream(Threshold.values())
            .collect(Collectors.toMap(Function.identity(), Threshold::getDefaultValue));

    private final LogCapture logCapture = LogCapture.install();

    @TempDir
    Path directory;

    private record Frontend(SimulatedProcess process, RepositoryStore store) {}

    @AfterEach
    void restoreLog() {
        logCapture.close();
    }

    @Test
    void advertisedFormatIsThatOfTheName() throws InterruptedException {
        int epochWriteCount = 0;
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            epochWriteCount += runSeed(seed, Run::changeNamesUnderFaults).epochWriteCount;
        }
        assertThat(epochWriteCount).isGreaterThan(4 * SEED_COUNT);
    }

    @Test
    void concurrentCreationsInTheOtherFormatEachWaitAtMostOnce() throws InterruptedException {
        for (long seed = 1; seed <= SEED_COUNT / 10; seed++) {
            assertThat(runSeed(seed, Run::createConcurrently).epochWriteCount).isBetween(1, FRONTEND_COUNT);
        }
    }

    private Run runSeed(long seed, Consumer<Run> scenario) throws InterruptedException {
        Run run = new Run(seed);
        run.scheduler.runToCompletion(() -> scenario.accept(run)).ifPresent(failure -> {
            throw new AssertionError("seed " + seed + " failed", failure);
        });
        return run;
    }

    private final class Run {
        private final Scheduler scheduler = new Scheduler(null);
        private final Coverage coverage = new Coverage();
        private final SeededRandom random;
        private final FaultInjector faults;
        private final Model model;
        private final Tables tables;
        private final List<Frontend> frontends = new ArrayList<>();
        private final List<String> repositoryIds = new ArrayList<>();
        private int epochWriteCount;

        Run(long seed) {
            random = new SeededRandom(seed);
            faults = new FaultInjector(scheduler, random, coverage, () -> {});
            Tables storage =
                    new Tables(new InMemoryContentTable(), new InMemoryContentTable(), new InMemoryMetadataTable());
            model = new Model(scheduler, NAMES, new ObjectGraph(random, ObjectFormat.SHA_1), storage, directory);
            tables = new Tables(
                    storage.chunks(),
                    storage.objectIndex(),
                    new SimulatedMetadataTable(
                            storage.metadata(),
                            scheduler,
                            faults,
                            new HeldWrites(scheduler),
                            (partition, _, _) -> observeWrite(partition),
                            _ -> null,
                            _ -> null));
            Stream.generate(this::startFrontend).limit(FRONTEND_COUNT).forEach(frontends::add);
        }

        void changeNamesUnderFaults() {
            faults.setEnabled(true);
            for (int round = 0; round < ROUND_COUNT; round++) {
                SimulatedThread change = startRequest(this::changeName);
                // A change that is paused overlaps the next ones.
                for (int pollCount = 0; pollCount < 20 && !change.termination.isDone(); pollCount++) {
                    scheduler.await(change.termination, random.nextDuration(20, 500));
                    startRequest(this::checkAdvertisedFormat);
                    startRequest(this::checkAdvertisedFormat);
                }
            }
        }

        void createConcurrently() {
            RepositoryName name = NAMES.getFirst();
            RepositorySettings settings = RepositorySettings.createDefault(name);
            frontends.getFirst().store().create(settings, ObjectFormat.SHA_256, null);
            frontends.getFirst().store().delete(name);
            epochWriteCount = 0;

            Stream.generate(() -> startRequest(store -> store.create(settings)))
                    .limit(FRONTEND_COUNT)
                    .toList()
                    .forEach(thread -> scheduler.await(thread.termination, null));

            checkInvariant(model.findRepository(name).isPresent(), "no creation of %s succeeded", name);
        }

        private void changeName(RepositoryStore store) {
            int index = random.nextInt(NAMES.size());
            RepositoryName name = NAMES.get(index);
            RepositoryName otherName = NAMES.get(1 - index);
            RepositorySettings settings = RepositorySettings.createDefault(name);
            if (model.findRepository(name).isPresent() && random.nextBoolean(0.8)) {
                store.delete(name);
                return;
            }
            switch (repositoryIds.isEmpty() ? 0 : random.nextInt(4)) {
                case 0 -> store.create(settings, random.selectOne(List.of(ObjectFormat.values())), null);
                case 1 -> store.fork(otherName, name);
                case 2 -> store.updateSettings(otherName, _ -> settings);
                default -> store.getDeleted().restore(random.selectRecent(repositoryIds), name, _ -> {});
            }
        }

        private void checkAdvertisedFormat(RepositoryStore store) {
            RepositoryName name = random.selectOne(NAMES);
            int stateIndex = model.getStateIndex();
            ObjectFormat advertised = store.getLikelyObjectFormat(name);
            checkInvariant(
                    model.wasAbsentSince(stateIndex, name)
                            || model.listStatesSince(stateIndex, name).stream()
                                    .anyMatch(state -> model.getFormat(state) == advertised),
                    "%s is advertised as %s",
                    name,
                    advertised);
        }

        private void observeWrite(ByteString partition) {
            epochWriteCount += partition.equals(EPOCH_PARTITION) ? 1 : 0;
            model.observeChange(partition, /* isRestore= */ true)
                    .filter(Transition::isCreation)
                    .ifPresent(
                            transition -> repositoryIds.add(transition.after().id()));
        }

        private SimulatedThread startRequest(Consumer<RepositoryStore> request) {
            frontends.replaceAll(frontend -> frontend.process().isKilled ? startFrontend() : frontend);
            Frontend frontend = random.selectOne(frontends);
            return scheduler.startThread(frontend.process(), null, Duration.ZERO, () -> {
                try {
                    request.accept(frontend.store());
                } catch (UnavailableException
                        | UnknownOutcomeException
                        | NameTakenException
                        | RepositoryNotFoundException _) {
                    // StoreSimulationTest checks the cause of each refusal.
                }
            });
        }

        private Frontend startFrontend() {
            SimulatedProcess process = new SimulatedProcess("frontend");
            SimulatedRuntime runtime = new SimulatedRuntime(
                    process, scheduler, random, 0, THRESHOLDS, coverage, new SimpleMeterRegistry());
            return new Frontend(
                    process, new TableRepositoryStore(tables, StoreFixture.createOptions(directory, false), runtime));
        }
    }
}
