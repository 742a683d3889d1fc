package dev.windlass.simulation.platform;

import dev.windlass.engine.platform.LedgerSealed;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.simulation.world.Machine;
import dev.windlass.simulation.world.NodeProcess;
import dev.windlass.simulation.world.World;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The handle that appends to a ledger. It syncs entries in rounds, and moves to a spare when a copy stops answering. */
final class SimWriter extends SimReader implements Ledgers.Writer {
    /** How long a copy may be silent before the writer looks for a spare. */
    private static final int COPY_TIME_OUT_MICROS = 1_500_000;

    /** How often a waiting append checks whether the coordinator has given up the node that it waits for, as in the real store. */
    private static final int LOOK_MICROS = 100_000;

    private final World world;
    private final SimLedgers client;
    private final Deque<CompletableFuture<Void>> unconfirmed = new ArrayDeque<>();
    private int confirmed;
    private boolean syncing;
    private @Nullable IOException failure;

    SimWriter(Site site, NodeProcess process, SimLedgers client, Ledger ledger) {
        super(site, process, ledger);
        this.world = site.world();
        this.client = client;
    }

    @Override
    public int size() {
        return confirmed;
    }

    @Override
    public CompletableFuture<Void> append(byte[] entry) {
        if (entry.length > Ledgers.MAX_ENTRY_BYTES) {
            throw new AssertionError("An entry of " + entry.length + " bytes is too large");
        }
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        CompletableFuture<Void> confirmation = new CompletableFuture<>();
        if (site.meter().admits(Operation.LEDGER_APPEND, process)) {
            world.trace(Arrays.hashCode(entry));
            ledger.send(entry.clone());
            unconfirmed.add(confirmation);
            startRound();
        }
        return confirmation;
    }

    private void startRound() {
        if (!syncing && !unconfirmed.isEmpty()) {
            syncing = true;
            int target = confirmed + unconfirmed.size();
            world.after(StoreCall.tripMicros(site, process), () -> sync(target));
        }
    }

    private void sync(int target) {
        if (ledger.isSealed()) {
            answer(() -> fail(new LedgerSealed("Ledger " + id() + " is sealed")));
        } else if (world.chance(site.weather().storeFailure())) {
            answer(() -> fail("a copy reported an error"));
        } else if (ledger.holders().stream().allMatch(client::takesWrites)) {
            client.leaveSlowNodes(ledger);
            long micros = microsForSlowParts(target);
            ledger.syncUpTo(target);
            process.after(micros + StoreCall.tripMicros(site, process), () -> confirm(target));
        } else {
            awaitSilentCopies(awaitsOnlyAvoided() ? 0 : world.random().nextInt(COPY_TIME_OUT_MICROS), target);
        }
    }

    private void awaitSilentCopies(int leftMicros, int target) {
        int micros = Math.min(leftMicros, LOOK_MICROS);
        process.after(micros, () -> {
            if (micros == leftMicros
                    || (awaitsOnlyAvoided() && ledger.holders().stream().anyMatch(client::avoids))) {
                moveToSpare(target);
            } else {
                awaitSilentCopies(leftMicros - micros, target);
            }
        });
    }

    private boolean awaitsOnlyAvoided() {
        return ledger.holders().stream().allMatch(node -> client.takesWrites(node) || client.avoids(node));
    }

    /** Returns how much longer the slowest copy takes for a round than a healthy one. */
    private long microsForSlowParts(int target) {
        long bytes = ledger.entries(ledger.synced(), target).stream()
                .mapToLong(entry -> entry.bytes().length)
                .sum();
        Machine writer = process.machine();
        return ledger.holders().stream()
                .map(site.topology()::machine)
                .mapToLong(
                        holder -> writer.sendTo(holder, bytes) + holder.disk().take(bytes) + holder.sendTo(writer, 0))
                .max()
                .orElseThrow();
    }

    private void moveToSpare(int target) {
        Optional<List<Integer>> holders = client.place(ledger.holders());
        if (holders.isEmpty() || ledger.isSealed()) {
            fail("too few nodes can take copies");
        } else {
            client.move(ledger, holders.get());
            sync(target);
        }
    }

    private void answer(Runnable action) {
        process.after(StoreCall.tripMicros(site, process), action);
    }

    private void confirm(int target) {
        while (confirmed < target && failure == null) {
            confirmed++;
            unconfirmed.remove().complete(null);
        }
        syncing = false;
        startRound();
    }

    private void fail(String reason) {
        fail(new IOException("Cannot append to ledger " + id() + ": " + reason));
    }

    private void fail(IOException cause) {
        failure = cause;
        while (!unconfirmed.isEmpty()) {
            unconfirmed.remove().completeExceptionally(failure);
        }
    }

    @Override
    public void close() {
        super.close();
        process.after(StoreCall.tripMicros(site, process), () -> {
            ledger.seal(world.random());
            fail("its writer is closed");
        });
    }
}
