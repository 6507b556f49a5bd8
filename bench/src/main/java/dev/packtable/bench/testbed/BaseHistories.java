package dev.packtable.bench.testbed;

import dev.packtable.bench.history.HistoryGenerator;
import dev.packtable.bench.workload.BaseHistory;
import dev.packtable.bench.workload.Pool;
import dev.packtable.bench.workload.Population;
import dev.packtable.testkit.process.Directories;
import dev.packtable.testkit.process.Parallel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/** The base histories. Each is generated or copied once, and kept for later runs. Thread-safe. */
public final class BaseHistories {
    private final Settings settings;
    private final Map<String, BaseHistory> histories = new ConcurrentHashMap<>();

    BaseHistories(Settings settings) {
        this.settings = settings;
    }

    public BaseHistory loadBigHistory() throws IOException {
        Path source = settings.source;
        if (source == null) {
            return loadGeneratedHistory(settings.objectCount, settings.seed);
        }
        String name =
                "copy-" + Integer.toHexString(source.toRealPath().toString().hashCode());
        return loadHistory(
                name, path -> settings.getStockGit().run("clone", "--quiet", "--bare", "--no-local", source, path));
    }

    public BaseHistory loadGeneratedHistory(int objectCount, long seed) throws IOException {
        return loadHistory(
                "generated-" + objectCount + "-" + seed,
                path -> HistoryGenerator.generateRepository(path, objectCount, seed));
    }

    /** Returns a model of every repository before its first push. */
    Population createPopulation() throws IOException {
        Pool[] pools = new Pool[1 + settings.mediumPoolCount + settings.smallRepositoryCount];
        Parallel.forEachIndex(Runtime.getRuntime().availableProcessors(), pools.length, index -> {
            long seed = settings.seed * 100_000 + index;
            if (index == 0) {
                pools[index] = Pool.createModel("big", loadBigHistory(), settings.forkCount, settings.seed);
            } else if (index <= settings.mediumPoolCount) {
                pools[index] = Pool.createModel(
                        "medium-" + index,
                        loadGeneratedHistory(settings.objectCount / 10, seed),
                        settings.forkCount,
                        seed);
            } else {
                pools[index] = Pool.createModel(
                        "small-" + index,
                        loadGeneratedHistory(new SplittableRandom(seed).nextInt(500, 5000), seed),
                        0,
                        seed);
            }
        });
        return new Population(List.of(pools));
    }

    private BaseHistory loadHistory(String name, Parallel.ElementTask<Path> creator) throws IOException {
        BaseHistory history = histories.get(name);
        if (history == null) {
            Path gitDirectory = settings.resolvePath("sources/" + name + ".git");
            if (!Files.exists(gitDirectory)) {
                Path incomplete = gitDirectory.resolveSibling(name + ".incomplete");
                Directories.deleteRecursively(incomplete);
                creator.run(incomplete);
                Files.move(incomplete, gitDirectory);
            }
            history = BaseHistory.loadHistory(settings.getStockGit(), gitDirectory);
            histories.put(name, history);
        }
        return history;
    }
}
