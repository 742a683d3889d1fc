package dev.windlass.components.contraction.store;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.Dataflow;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import java.util.stream.IntStream;

/**
 * One partition's <em>staged</em> accounts: those that will leave their rings in the live forest once a large removal has been
 * prepared. Readers see no change until then. Each account waits in a queue until its links are read, and is queued again when it
 * gets a new link. An instance is valid for one call of a loop.
 */
public final class Staged {
    // Each of these fields has one bit for each of 64 slots.
    private static final int STAGED = 1;
    /** The bit is set while the account is in the queue, and its links have not been read since it was queued. */
    private static final int UNREAD = 2;
    /** The bit is set once the account has been stored, with its root, among the preparation's leaving accounts. */
    private static final int LISTED = 3;

    /** Three bit sets of slots. Each row has the key {@code slot / 64}, and the fields above. */
    private static final TableSpec BITS = new TableSpec("staged-accounts", LISTED + 1).startingEmpty();

    /** The queue of the slots whose links are to be read. The rows before {@link Register#STAGED_READ} are done. */
    private static final ArchiveSpec QUEUE = new ArchiveSpec("staged-to-read", 1);

    private final LoopPhase phase;
    private final Table bits;
    private boolean isEmpty;

    public Staged(LoopPhase phase) {
        this.phase = phase;
        bits = phase.table(BITS);
        isEmpty = size() == 0;
    }

    public static void declareIn(Dataflow flow) {
        flow.declare(BITS, QUEUE);
    }

    public int size() {
        return (int) Register.STAGED.get(phase);
    }

    public boolean has(int slot) {
        return is(slot, STAGED);
    }

    public boolean isListed(int slot) {
        return is(slot, LISTED);
    }

    /** Stages and queues the given accounts, skipping those that are staged already. */
    public void addAll(IntStream slots) {
        Rows added = new Rows(1);
        slots.filter(slot -> !has(slot)).forEachOrdered(slot -> {
            isEmpty = false;
            set(slot, STAGED, true);
            set(slot, UNREAD, true);
            added.add(slot);
        });
        phase.archive(QUEUE).append(added);
        Register.STAGED.add(phase, added.size());
    }

    public void remove(int slot) {
        int row = bits.find(slot / Long.SIZE);
        long others = ~(1L << slot);
        bits.setPair(row, STAGED, bits.get(row, STAGED) & others, bits.get(row, UNREAD) & others);
        bits.set(row, LISTED, bits.get(row, LISTED) & others);
        Register.STAGED.add(phase, -1);
    }

    /**
     * Queues a staged account again, since it has got a new link. Call it whenever the link store gets an entry for an account of
     * this partition.
     */
    public void noteLink(int slot) {
        if (has(slot) && !is(slot, UNREAD)) {
            set(slot, UNREAD, true);
            Rows row = new Rows(1, 1);
            row.add(slot);
            phase.archive(QUEUE).append(row);
        }
    }

    /**
     * Notes that an account's links are about to be read, so that any later link queues it again. It stays in the queue until
     * {@link #pass}.
     */
    public void noteReading(int slot) {
        set(slot, UNREAD, false);
    }

    public void noteListed(int slot) {
        set(slot, LISTED, true);
    }

    public int queued() {
        return phase.archive(QUEUE).size() - passed();
    }

    /** Returns how many entries at the start of the queue have had their links read. */
    public int passed() {
        return (int) Register.STAGED_READ.get(phase);
    }

    /** Returns the slots in the next {@code places} places of the queue that are still staged, sorted. They stay in the queue. */
    public int[] peek(int places) {
        Rows next = phase.archive(QUEUE).read(passed(), passed() + places);
        return IntStream.range(0, next.size())
                .map(row -> (int) next.get(row, 0))
                .filter(this::has)
                .sorted()
                .toArray();
    }

    public void pass(int places) {
        Register.STAGED_READ.add(phase, places);
    }

    /** Returns the first staged slot in the range from {@code from} up to {@code end}, or {@code end} if there is none. */
    public int next(int from, int end) {
        for (int word = from / Long.SIZE; !isEmpty && word <= (end - 1) / Long.SIZE; word++) {
            int row = bits.find(word);
            long found = row == KeyedRows.ABSENT ? 0 : bits.get(row, STAGED);
            found &= word == from / Long.SIZE ? -1L << from : -1L;
            if (found != 0) {
                return word * Long.SIZE + Long.numberOfTrailingZeros(found);
            }
        }
        return end;
    }

    public void clear() {
        for (int row = 0; size() > 0 && row < bits.size(); row++) {
            if (bits.get(row, STAGED) != 0) {
                bits.setPair(row, STAGED, 0, 0);
                bits.set(row, LISTED, 0);
            }
        }
        Archive queue = phase.archive(QUEUE);
        if (queue.size() > 0) {
            queue.clear();
        }
        Register.STAGED.set(phase, 0);
        Register.STAGED_READ.set(phase, 0);
    }

    private boolean is(int slot, int field) {
        int row = isEmpty ? KeyedRows.ABSENT : bits.find(slot / Long.SIZE);
        return row != KeyedRows.ABSENT && (bits.get(row, field) & 1L << slot) != 0;
    }

    private void set(int slot, int field, boolean value) {
        int row = bits.insert(slot / Long.SIZE);
        bits.set(row, field, value ? bits.get(row, field) | 1L << slot : bits.get(row, field) & ~(1L << slot));
    }
}
