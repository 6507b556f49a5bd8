package dev.packtable.store.simulation;

import java.util.SortedMap;

/** What the operations of one run share. */
record ClientContext(
        Scheduler scheduler,
        SeededRandom random,
        FaultInjector faults,
        Coverage coverage,
        ObjectGraph graph,
        PackCodec packs,
        Model model,
        RetentionModel retention,

        EventConsumer events,
        RefusalChecker refusals,
        SortedMap<String, StaticPackOffer> staticPacksByName,

        int clockMarginSeconds,
        int nameHistorySeconds,
        int poolNumberCount) {}
