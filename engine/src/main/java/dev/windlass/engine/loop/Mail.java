package dev.windlass.engine.loop;

import dev.windlass.api.Rows;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.platform.Scratch;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The messages of one superstep that are on one node: sent from it, passing through it, or delivered to it.
 *
 * <p>Posting never waits for a reader. What exceeds the memory budget goes to scratch space, and that is why a loop
 * cannot deadlock on its own feedback. Any thread may call any method.
 */
public final class Mail implements AutoCloseable {
    /**
     * Batches of messages smaller than this are merged. In a large cluster most batches have only a few messages, and
     * their overhead at each relay costs more than those.
     */
    private static final int SMALL_BYTES = 2 << 10;

    private static final int GATHERED_BYTES = 32 << 10;

    /**
     * How many of the latest parcels are searched for one to add to. Senders post one channel after another, so each
     * channel's last parcel is among them.
     */
    private static final int PARCELS_TO_SEARCH = 16;

    private final Shelf shelf;
    private final Consumer<UncheckedIOException> onFailure;
    private final Map<Address, List<Parcel>> parcels = new LinkedHashMap<>();
    private final long limitBytes;
    private final MemoryAccount memory;
    private final Reservation reservation;
    private long postedRows;
    private long postedBytes;

    /**
     * Keeps up to {@code limitBytes} in the heap, as far as {@code memory} has room.
     *
     * @param onFailure told before a failure of scratch space is thrown, since a job's code may be what catches that
     */
    public Mail(long limitBytes, MemoryAccount memory, Scratch scratch, Consumer<UncheckedIOException> onFailure) {
        this.onFailure = onFailure;
        this.limitBytes = limitBytes;
        this.memory = memory;
        this.reservation = memory.openGauge(Use.MAIL);
        this.shelf = new Shelf(scratch);
    }

    /** Takes ownership of a batch of messages. */
    public synchronized void post(int partition, int channel, Rows messages) {
        postedRows += messages.size();
        postedBytes += messages.encodedBytes();
        List<Parcel> posted =
                parcels.computeIfAbsent(new Address(partition, Mailbox.boxOf(channel)), _ -> new ArrayList<>(2));
        Rows open = messages.encodedBytes() < SMALL_BYTES ? lastWithRoom(posted, channel) : null;
        // Reserve twice the size, since rows double their arrays as they grow.
        if (open != null && open.width() == messages.width() && tryHold(2 * messages.encodedBytes())) {
            open.addRange(messages, 0, messages.size());
        } else if (tryHold(memory.sizeOf(messages))) {
            posted.add(new Parcel(partition, channel, new InHeap(messages)));
        } else {
            Shelf.Ticket ticket = onShelf(() -> shelf.put(messages));
            posted.add(new Parcel(partition, channel, () -> onShelf(() -> shelf.get(ticket))));
        }
    }

    /** Removes and returns the parcels for the partitions that pass a test. */
    public synchronized List<Parcel> takeAll(IntPredicate partitions) {
        List<Parcel> taken = new ArrayList<>();
        parcels.entrySet()
                .removeIf(entry -> partitions.test(entry.getKey().partition()) && taken.addAll(entry.getValue()));
        return taken;
    }

    /** Returns the size of all that has been posted, whether or not it has been taken since. */
    public synchronized long postedBytes() {
        return postedBytes;
    }

    synchronized long postedRows() {
        return postedRows;
    }

    synchronized List<Parcel> take(int partition, int box) {
        return Objects.requireNonNullElse(parcels.remove(new Address(partition, box)), List.of());
    }

    synchronized List<Parcel> peek(int partition, int box) {
        return List.copyOf(parcels.getOrDefault(new Address(partition, box), List.of()));
    }

    @Override
    public synchronized void close() {
        parcels.clear();
        reservation.close();
        shelf.close();
    }

    private static @Nullable Rows lastWithRoom(List<Parcel> posted, int channel) {
        for (int index = posted.size() - 1; index >= Math.max(0, posted.size() - PARCELS_TO_SEARCH); index--) {
            if (posted.get(index).channel() == channel) {
                return posted.get(index).contents() instanceof InHeap(Rows rows) && rows.encodedBytes() < GATHERED_BYTES
                        ? rows
                        : null;
            }
        }
        return null;
    }

    private boolean tryHold(long moreBytes) {
        long heldBytes = reservation.bytes() + moreBytes;
        return heldBytes <= limitBytes && reservation.tryResize(heldBytes);
    }

    private synchronized <T> T onShelf(Supplier<T> use) {
        try {
            return use.get();
        } catch (UncheckedIOException e) {
            onFailure.accept(e);
            throw e;
        }
    }

    private record InHeap(Rows get) implements Supplier<Rows> {}

    private record Address(int partition, int box) {}

    /** A batch of messages for one partition on one channel, which can be opened until the mail is closed. */
    public record Parcel(int partition, int channel, Supplier<Rows> contents) {}
}
