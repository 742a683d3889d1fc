package dev.windlass.engine.loop;

import dev.windlass.api.Rows;
import dev.windlass.engine.platform.Scratch;
import dev.windlass.engine.state.Shelf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * The messages of one superstep that are on one node: sent from it, passing through it, or delivered to it.
 *
 * <p>Posting never waits for a reader. What exceeds the memory budget goes to scratch space, and that is why a loop
 * cannot deadlock on its own feedback. Any thread may call any method.
 */
public final class Mail implements AutoCloseable {
    private final Shelf shelf;
    private final Map<Integer, List<Parcel>> parcelsByPartition = new HashMap<>();
    private long freeBytes;

    public Mail(long memoryBytes, Scratch scratch) {
        this.freeBytes = memoryBytes;
        this.shelf = new Shelf(scratch);
    }

    /** Takes ownership of a batch of messages. */
    public synchronized void post(int partition, int channel, Rows messages) {
        long bytes = messages.encodedBytes();
        Supplier<Rows> contents;
        if (bytes <= freeBytes) {
            freeBytes -= bytes;
            contents = () -> messages;
        } else {
            long ticket = shelf.put(messages);
            contents = () -> unshelve(ticket);
        }
        parcelsByPartition
                .computeIfAbsent(partition, _ -> new ArrayList<>())
                .add(new Parcel(partition, channel, contents));
    }

    /** Removes and returns the parcels for the partitions that pass a test. */
    public synchronized List<Parcel> takeAll(IntPredicate partitions) {
        List<Parcel> taken = new ArrayList<>();
        parcelsByPartition
                .entrySet()
                .removeIf(entry -> partitions.test(entry.getKey()) && taken.addAll(entry.getValue()));
        return taken;
    }

    synchronized List<Parcel> take(int partition) {
        return Objects.requireNonNullElse(parcelsByPartition.remove(partition), List.of());
    }

    synchronized List<Parcel> peek(int partition) {
        return List.copyOf(parcelsByPartition.getOrDefault(partition, List.of()));
    }

    @Override
    public synchronized void close() {
        parcelsByPartition.clear();
        shelf.close();
    }

    private synchronized Rows unshelve(long ticket) {
        return shelf.get(ticket);
    }

    /** A batch of messages for one partition on one channel, which can be opened until the mail is closed. */
    public record Parcel(int partition, int channel, Supplier<Rows> contents) {}
}
