package dev.windlass.simulation.world;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** One life of a node, from its start until it is killed. Its events wait while it is paused, and die with it. */
public final class NodeProcess {
    private static final int MAX_TURN_DELAY_MICROS = 40;
    private static final int MAX_WAKE_DELAY_MICROS = 5_000;

    /** Now and then a runnable thread is passed over for long, as on a busy machine. */
    private static final double PASSED_OVER_CHANCE = 0.005;

    private final World world;
    private final Machine machine;
    private final List<Runnable> missedWhilePaused = new ArrayList<>();
    private final Set<Runnable> clientConnections = new LinkedHashSet<>();
    private boolean killed;
    private boolean portsClosed;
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

    /** Has the machine of a killed process break its clients' connections and refuse new ones. Without power it does neither. */
    public void closePorts() {
        portsClosed = true;
        List.copyOf(clientConnections).forEach(Runnable::run);
    }

    public boolean refusesConnections() {
        return portsClosed;
    }

    /** Runs a client's wait for an answer. {@code onBreak} is told if the connection breaks meanwhile. */
    public void whileConnected(Runnable wait, Runnable onBreak) {
        clientConnections.add(onBreak);
        wait.run();
        clientConnections.remove(onBreak);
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
