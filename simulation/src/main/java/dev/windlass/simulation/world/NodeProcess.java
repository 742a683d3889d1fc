package dev.windlass.simulation.world;

import java.util.ArrayList;
import java.util.List;

/** One life of a node, from its start until it is killed. Its events wait while it is paused, and die with it. */
public final class NodeProcess {
    private static final int MAX_TURN_DELAY_MICROS = 40;
    private static final int MAX_WAKE_DELAY_MICROS = 5_000;

    /** Now and then a runnable thread is passed over for long, as on a busy machine. */
    private static final double PASSED_OVER_CHANCE = 0.005;

    private final World world;
    private final Machine machine;
    private final List<Runnable> missedWhilePaused = new ArrayList<>();
    private boolean killed;
    private boolean paused;

    NodeProcess(World world, Machine machine) {
        this.world = world;
        this.machine = machine;
    }

    public World world() {
        return world;
    }

    public Machine machine() {
        return machine;
    }

    public int node() {
        return machine.node();
    }

    public boolean isAlive() {
        return !killed;
    }

    public boolean isRunning() {
        return isAlive() && !paused;
    }

    public void kill() {
        killed = true;
        missedWhilePaused.clear();
    }

    public void pause() {
        paused = true;
    }

    /** Lets the process go on. It meets what it missed in a random order, as timers and sockets race on waking. */
    public void resume() {
        paused = false;
        missedWhilePaused.forEach(action -> after(world.random().nextInt(MAX_WAKE_DELAY_MICROS), action));
        missedWhilePaused.clear();
    }

    /** Schedules an event in this process. */
    public void after(long delayMicros, Runnable action) {
        world.schedule(delayMicros, this, action);
    }

    /** Starts a thread in this process. Each of its turns comes after a random delay, which shuffles the threads. */
    public void start(Runnable body) {
        SimThread.start(world, turn -> after(turnDelayMicros(), turn), body);
    }

    private long turnDelayMicros() {
        int limit = world.chance(PASSED_OVER_CHANCE) ? MAX_WAKE_DELAY_MICROS : MAX_TURN_DELAY_MICROS;
        return machine.slowed(world.random().nextInt(limit));
    }

    void deliver(Runnable action) {
        if (isRunning()) {
            action.run();
        } else if (isAlive()) {
            missedWhilePaused.add(action);
        }
    }
}
