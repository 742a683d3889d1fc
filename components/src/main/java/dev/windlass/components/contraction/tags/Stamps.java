package dev.windlass.components.contraction.tags;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsSpec;
import dev.windlass.api.SetsView;
import dev.windlass.api.SetsView.Position;
import dev.windlass.components.link.IdDigest;
import dev.windlass.components.link.LoadRows;
import dev.windlass.components.link.RowType;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Drops each {@linkplain TagRows#withExtras stamped} change that has come before. So a file's old rows, when they are sent again beside
 * new ones, do not bring back a tag that was removed in between.
 */
public final class Stamps {
    /** Partition 0 keeps each stamped change here, as its account's key and a hash of all else. */
    static final SetsSpec STORED = new SetsSpec("tag-stamps-v1");

    private static final int AT_ONCE = 8_192;

    private final KeyedRows seen = new KeyedRows(1);

    /** Knows which of the changes in {@code input} have come in earlier passes, or to the cluster of an export. */
    Stamps(LoopPhase phase, List<Rows> input) {
        LoadRows.digests(input, RowType.TAG_STAMP).forEach(this::note);
        SortedSet<IdDigest> wanted = new TreeSet<>(IdDigest.ORDER);
        TagRows.forEach(input, (batch, row) -> {
            if (TagRows.isStamped(batch, row) && wanted.add(entryOf(batch, row)) && wanted.size() == AT_ONCE) {
                lookUp(phase, wanted);
            }
        });
        lookUp(phase, wanted);
    }

    /** For the input of the later windows that share a pass. It follows the pass's own, whose stamps are not stored yet. */
    static Stamps afterOwnInput(LoopPhase phase, List<Rows> laterInput) {
        Stamps stamps = new Stamps(phase, laterInput);
        forEachInInput(phase, stamps::note);
        return stamps;
    }

    /** Stores the stamps in a pass's input, those that an export brings too. Call it once their window is being finished. */
    static void store(LoopPhase phase, long window) {
        forEachInInput(phase, entry -> phase.sets(STORED).add(entry.key(), entry.secondHash(), window));
    }

    private static void forEachInInput(LoopPhase phase, Consumer<IdDigest> consumer) {
        LoadRows.digests(phase.input(), RowType.TAG_STAMP).forEach(consumer);
        TagRows.forEach(phase.input(), (batch, row) -> {
            if (TagRows.isStamped(batch, row)) {
                consumer.accept(entryOf(batch, row));
            }
        });
    }

    /** Passes on up to {@code limit} stored stamps. Returns where to go on, or nothing at the end. */
    public static Optional<Position> list(PartitionView state, Position from, int limit, Consumer<IdDigest> stamps) {
        Rows entries = state.sets(STORED).read(from, Long.MAX_VALUE, limit);
        forEachIn(entries, stamps);
        return entries.size() < limit ? Optional.empty() : Optional.of(Position.after(entries, limit - 1));
    }

    /** Tells whether the next change counts. */
    boolean admits(Rows batch, int row) {
        return !TagRows.isStamped(batch, row) || note(entryOf(batch, row));
    }

    private void lookUp(LoopPhase phase, SortedSet<IdDigest> wanted) {
        if (!wanted.isEmpty() && !phase.sets(STORED).isEmpty()) {
            Rows ranges = new Rows(SetsView.LIMIT + 1, wanted.size());
            wanted.forEach(entry -> ranges.add(entry.key(), entry.secondHash(), entry.secondHash(), 1));
            forEachIn(phase.sets(STORED).readEach(ranges), this::note);
        }
        wanted.clear();
    }

    /** Tells whether the entry is new. */
    private boolean note(IdDigest entry) {
        int known = seen.size();
        byte[] hash =
                ByteBuffer.allocate(Long.BYTES).putLong(entry.secondHash()).array();
        return seen.insert(entry.key(), hash, 0, hash.length) == known;
    }

    private static void forEachIn(Rows entries, Consumer<IdDigest> consumer) {
        for (int row = 0; row < entries.size(); row++) {
            consumer.accept(new IdDigest(entries.get(row, SetsView.KEY), entries.get(row, SetsView.VALUE)));
        }
    }

    private static IdDigest entryOf(Rows batch, int row) {
        byte[] subject = TagRows.subject(batch, row);
        long hash = Keys.hash(subject, 0, subject.length) + (TagRows.adds(batch, row) ? 0 : 1);
        return new IdDigest(batch.get(row, TagRows.ACCOUNT), Keys.mix(Keys.mix(hash) + TagRows.stamp(batch, row)));
    }
}
