package dev.windlass.simulation.world;

import dev.windlass.engine.platform.Carriers;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A virtual thread that runs only when its world gives it a turn, on the world's own real thread. One that is never
 * given another turn is plain garbage, which is how a killed node's fibers end without running their finally blocks.
 */
final class SimThread implements Executor {
    static {
        if (!"false".equals(System.getProperty("jdk.trackAllThreads"))) {
            throw new IllegalStateException(
                    "Start the JVM with -Djdk.trackAllThreads=false, or it keeps every killed node in memory");
        }
    }

    private final Executor turns;
    private final Thread thread;
    private volatile boolean hasTurn;
    private volatile @Nullable Runnable continuation;

    private SimThread(Executor turns, Runnable body) {
        this.turns = turns;
        this.thread = Carriers.on(this)
                .orElseThrow(() ->
                        new IllegalStateException("Start the JVM with --add-opens=java.base/java.lang=ALL-UNNAMED"))
                .unstarted(body);
    }

    /** Starts a thread that asks {@code turns} for a turn whenever it can run. Whatever it throws fails the run. */
    static void start(World world, Executor turns, Runnable body) {
        Runnable guarded = () -> {
            try {
                ScopedValue.where(World.CURRENT, world).run(body);
            } catch (RuntimeException | Error e) {
                world.fail(e);
            }
        };
        new SimThread(turns, guarded).thread.start();
    }

    @Override
    public void execute(Runnable next) {
        boolean needsTurn = !hasTurn;
        continuation = next;
        if (needsTurn) {
            turns.execute(this::takeTurn);
        }
    }

    /**
     * Runs the thread until it ends or waits for a future. It may also stop at a lock of the JVM's that another world
     * holds. It then keeps its turn, because anything else would let real time into the order of events.
     */
    private void takeTurn() {
        hasTurn = true;
        while (true) {
            Runnable next = continuation;
            if (next != null) {
                continuation = null;
                next.run();
            } else if (!thread.isAlive() || LockSupport.getBlocker(thread) instanceof ForkJoinPool.ManagedBlocker) {
                break;
            } else {
                Thread.onSpinWait();
            }
        }
        hasTurn = false;
    }
}
