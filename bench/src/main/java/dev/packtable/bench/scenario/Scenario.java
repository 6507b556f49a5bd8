package dev.packtable.bench.scenario;

import dev.packtable.bench.testbed.Testbed;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;

/** The values of {@code --scenarios}. docs/benchmark.md describes each. */
public enum Scenario {
    SET_UP,
    ROUND_TRIP,
    IMPORT,
    DUPLICATES,
    FORK,
    REQUESTS,
    SMALL_REPOSITORIES,
    CLONES,
    CONCURRENT_CLONES,
    REPEATED_CLONE,
    GIT_CLONE,
    AGEING,
    MIX,
    LONG_MIX,
    FAULTS,
    SAMPLE_PACKS,
    COLD_CLONES,
    CLONE_STORM,
    REPLAY,
    FRONTEND_RESTART,
    FIXED_RATES,
    OVERLOAD,
    GC,
    REQUEST_COST,
    CONCURRENT_DUPLICATES;

    /** The order keeps the scenarios that add much history, or restart front ends, from affecting the others. */
    public static final List<Scenario> GOAL_TABLE = List.copyOf(EnumSet.range(IMPORT, COLD_CLONES));

    public void runScenario(Testbed testbed) throws IOException {
        switch (this) {
            case SET_UP -> testbed.loadTargets();
            case ROUND_TRIP -> testbed.runWithImportHeap(new StockClientScenarios(testbed)::verifyRoundTrip);
            case IMPORT -> testbed.runWithImportHeap(new ImportScenarios(testbed)::measureImport);
            case DUPLICATES -> testbed.runWithImportHeap(new DuplicateScenario(testbed)::measureDuplicatePushes);
            case FORK -> new ImportScenarios(testbed).measureFork();
            case REQUESTS -> new RequestScenarios(testbed).measureSmallRequests();
            case SMALL_REPOSITORIES -> new RequestScenarios(testbed).measureSmallRepositories();
            case CLONES -> new CloneScenarios(testbed).measureCloneKinds();
            case CONCURRENT_CLONES -> new CloneScenarios(testbed).measureConcurrentClones();
            case REPEATED_CLONE -> new CloneScenarios(testbed).measureRepeatedClone();
            case GIT_CLONE -> new StockClientScenarios(testbed).measureGitClone();
            case AGEING -> testbed.runWithImportHeap(new MaintenanceScenarios(testbed)::compareAgedWithFresh);
            case MIX -> new MixScenarios(testbed).measureSustainedRates();
            case LONG_MIX -> new MixScenarios(testbed).confirmSustainedRate();
            case FAULTS -> new FaultScenarios(testbed).measureFaults();
            case SAMPLE_PACKS -> new StockClientScenarios(testbed).verifySamplePacks();
            case COLD_CLONES -> new CloneScenarios(testbed).measureColdClones();
            case CLONE_STORM -> new CloneStormScenario(testbed).measureCloneStorm();
            case REPLAY -> new ReplayScenario(testbed).measureReplay();
            case FRONTEND_RESTART -> new FaultScenarios(testbed).measureFrontendRestart();
            case FIXED_RATES -> new MixScenarios(testbed).measureFixedRates();
            case OVERLOAD -> new FaultScenarios(testbed).measureOverload();
            case GC -> testbed.runWithImportHeap(new MaintenanceScenarios(testbed)::measureGarbageCollection);
            case REQUEST_COST -> testbed.runWithImportHeap(new RequestCostScenario(testbed)::measureRequestCosts);
            case CONCURRENT_DUPLICATES ->
                testbed.runWithImportHeap(new DuplicateScenario(testbed)::measureConcurrentPushes);
        }
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
