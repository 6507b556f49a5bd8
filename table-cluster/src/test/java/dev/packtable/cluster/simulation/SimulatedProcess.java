package dev.packtable.cluster.simulation;

import dev.packtable.cluster.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;

/** The scheduler of one node boot or client, which can be paused and killed. */
final class SimulatedProcess implements Scheduler {
    /** The share of the time since the start of the simulation that the process reports as CPU time. */
    double cpuShare;

    Runnable interruptAction = () -> {};

    private final Simulation simulation;
    private final Queue<Runnable> runnableTasks = new ArrayDeque<>();
    private final List<Runnable> overdueTimers = new ArrayList<>();
    private boolean paused;
    private boolean killed;

    SimulatedProcess(Simulation simulation) {
        this.simulation = simulation;
    }

    void pause() {
        paused = true;
    }

    /** Overdue timers fire late, so that the process first acts on what it believed before the pause. */
    void resume() {
        paused = false;
        execute(() -> {});
        overdueTimers.forEach(task -> schedule(Duration.ofMillis(2), task));
        overdueTimers.clear();
    }

    void kill() {
        killed = true;
    }

    boolean isKilled() {
        return killed;
    }

    @Override
    public long getNanoTime() {
        return simulation.getNanoTime();
    }

    @Override
    public long getCpuNanos() {
        return (long) (cpuShare * getNanoTime());
    }

    @Override
    public void setInterruptAction(Runnable action) {
        interruptAction = action;
    }

    @Override
    public void execute(Runnable task) {
        simulation.schedule(0, () -> runInOrder(task));
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        AtomicBoolean cancelled = new AtomicBoolean();
        Runnable cancellable = () -> {
            if (!cancelled.get()) {
                task.run();
            }
        };
        simulation.schedule(delay.toNanos(), () -> {
            if (paused) {
                overdueTimers.add(cancellable);
            } else {
                runInOrder(cancellable);
            }
        });
        return () -> cancelled.set(true);
    }

    private void runInOrder(Runnable task) {
        runnableTasks.add(task);
        while (!paused && !killed && !runnableTasks.isEmpty()) {
            runnableTasks.remove().run();
        }
    }
}
