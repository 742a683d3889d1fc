package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.Bypasses;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@link Bypasses} that a repair has found and not yet stored. Every partition has them all, and each counts from the next heat on. */
final class NewBypasses {
    private static final int FIRST_NODE = Bypasses.ARCHIVE.width();
    private static final int ROOT = FIRST_NODE + 1;

    /** A row of the archive, whose field 0 has made way for a partition's address, and the fields above. */
    static final Channel CHANNEL = Channel.byAddress("bypasses-to-all", ROOT + 1);

    private final LoopContext context;
    private final Rows counting;
    private final Rows ofThisHeat;

    // These two are valid for one superstep.
    private Bypasses added = new Bypasses();
    private Bypasses stored = new Bypasses();

    NewBypasses(LoopContext context) {
        this.context = context;
        counting = context.rows("new-bypasses", CHANNEL.width());
        ofThisHeat = context.rows("bypasses-of-heat", CHANNEL.width());
    }

    void announce(Superstep step, Bypasses.Pair cut, Bypasses.Pair link, long time, byte[] kind, long root) {
        Rows message = new Rows(CHANNEL.width(), 1);
        message.add(0, cut.high(), link.low(), link.high(), time, cut.low());
        message.set(0, ROOT, root);
        message.appendBytes(kind, 0, kind.length);
        for (int partition = 0; partition < context.partitions(); partition++) {
            message.set(0, 0, Keys.address(partition, 0));
            step.outbox(CHANNEL).sendCopy(message, 0);
        }
    }

    void receive(Superstep step) {
        for (Rows batch : step.inbox(CHANNEL)) {
            for (int row = 0; row < batch.size(); row++) {
                ofThisHeat.set(ofThisHeat.addCopy(batch, row), 0, batch.get(row, FIRST_NODE));
            }
        }
    }

    int size() {
        return counting.size();
    }

    void endHeat() {
        counting.addRange(ofThisHeat, 0, ofThisHeat.size());
        ofThisHeat.clear();
    }

    /** Comes before a superstep's first question. */
    void load(Superstep step) {
        stored = Bypasses.of(step);
        added = new Bypasses();
        added.addAll(counting);
    }

    /** Like {@link Bypasses#isInTree}, for the stored ones and these. */
    @Nullable
    Boolean isInTree(long node, long other) {
        Boolean latest = added.isInTree(node, other);
        return latest != null ? latest : stored.isInTree(node, other);
    }

    Bypasses.@Nullable Pair successorOf(long node, long other) {
        Bypasses.Pair latest = added.successorOf(node, other);
        return latest != null ? latest : stored.successorOf(node, other);
    }

    boolean hasAdded(long node, long other) {
        return Objects.equals(added.isInTree(node, other), true);
    }

    /** Returns this partition's roots whose rings have got one. */
    int[] store(LoopPhase forest) {
        Rows rows = new Rows(Bypasses.ARCHIVE.width());
        for (int row = 0; row < counting.size(); row++) {
            rows.add(
                    counting.get(row, 0),
                    counting.get(row, 1),
                    counting.get(row, 2),
                    counting.get(row, 3),
                    counting.get(row, Bypasses.TIME));
            rows.appendBytesOf(counting, row);
        }
        forest.archive(Bypasses.ARCHIVE).append(rows);
        return IntStream.range(0, counting.size())
                .mapToLong(row -> counting.get(row, ROOT))
                .filter(root -> Keys.addressPartition(root) == context.partition())
                .mapToInt(Keys::addressIndex)
                .toArray();
    }
}
