package dev.windlass.simulation.platform;

import dev.windlass.simulation.world.NodeProcess;
import dev.windlass.simulation.world.World;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * One call on a replicated store. It travels there, waits a while for the store to be reachable, takes effect, and
 * travels back. A failure says nothing about the effect, which may have happened, or may happen much later.
 */
final class StoreCall<T> {
    /** What a call does at the store. */
    @FunctionalInterface
    interface Effect<T> {
        T apply() throws IOException;
    }

    private static final int MIN_TRIP_MICROS = 200;
    private static final int MAX_TRIP_MICROS = 2_000;
    private static final int MAX_DELAY_MICROS = 1_000_000;
    private static final int RETRY_MICROS = 100_000;
    private static final int TIME_OUT_MICROS = 2_000_000;
    private static final int MAX_LATE_MICROS = 10_000_000;
    private static final double LANDS_LATE_CHANCE = 0.3;

    private final Site site;
    private final World world;
    private final NodeProcess caller;
    private final Operation operation;
    private final BooleanSupplier reachable;
    private final Effect<T> effect;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final long deadlineMicros;

    private StoreCall(Site site, NodeProcess caller, Operation operation, BooleanSupplier reachable, Effect<T> effect) {
        this.site = site;
        this.world = site.world();
        this.caller = caller;
        this.operation = operation;
        this.reachable = reachable;
        this.effect = effect;
        this.deadlineMicros = world.micros() + TIME_OUT_MICROS;
    }

    static <T> CompletableFuture<T> start(
            Site site, NodeProcess caller, Operation operation, BooleanSupplier reachable, Effect<T> effect) {
        StoreCall<T> call = new StoreCall<>(site, caller, operation, reachable, effect);
        if (site.meter().admits(operation, caller)) {
            site.world()
                    .after(tripMicros(site, caller) + site.quorum().microsForSlowLinks(caller.machine()), call::arrive);
        }
        return call.result;
    }

    /** Returns how long one way between a process and a store takes this time. */
    static long tripMicros(Site site, NodeProcess caller) {
        World world = site.world();
        long delay = world.chance(site.weather().storeDelay()) ? world.random().nextInt(MAX_DELAY_MICROS) : 0;
        return delay + caller.machine().slowed(world.random().nextInt(MIN_TRIP_MICROS, MAX_TRIP_MICROS));
    }

    private void arrive() {
        if (world.chance(site.weather().storeFailure())) {
            giveUp();
        } else if (reachable.getAsBoolean()) {
            takeEffect();
        } else if (world.micros() < deadlineMicros) {
            world.after(RETRY_MICROS, this::arrive);
        } else {
            giveUp();
        }
    }

    private void takeEffect() {
        try {
            T value = effect.apply();
            if (world.chance(site.weather().storeFailure())) {
                fail(new IOException("The answer to " + operation + " was lost"));
            } else {
                caller.after(tripMicros(site, caller), () -> result.complete(value));
            }
        } catch (IOException e) {
            fail(e);
        }
    }

    private void giveUp() {
        fail(new IOException(operation + " could not reach enough nodes"));
        if (world.chance(LANDS_LATE_CHANCE)) {
            world.after(world.random().nextInt(MAX_LATE_MICROS >> world.random().nextInt(8)), this::landLate);
        }
    }

    private void landLate() {
        try {
            if (reachable.getAsBoolean()) {
                effect.apply();
            }
        } catch (IOException e) {
            world.log("A late " + operation + " had no effect: " + e.getMessage());
        }
    }

    private void fail(IOException cause) {
        caller.after(tripMicros(site, caller), () -> result.completeExceptionally(cause));
    }
}
