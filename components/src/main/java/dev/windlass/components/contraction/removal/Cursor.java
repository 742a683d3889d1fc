package dev.windlass.components.contraction.removal;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.SetsView.Position;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.components.link.LinkRows;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A stored position in a partition's link store, by which a scan goes on from pass to pass. */
record Cursor(int number) {
    static final Cursor LINKS_LEFT = new Cursor(0);
    static final Cursor SEEN = new Cursor(1);
    /** The position of a scan that has ended. No entry lies beyond it. */
    static final Position END = Position.ofKey(Long.MAX_VALUE);

    private static final int KEY = 1;
    private static final int VALUE = 2;
    private static final int LENGTH = 3;
    private static final int BYTES = 4;
    /**
     * How many longs a position's bytes need. The position just after an entry has that entry's kind and one more byte.
     */
    private static final int WORDS = Math.ceilDiv(LinkRows.MAX_KIND_BYTES + 1, Long.BYTES);

    static final TableSpec TABLE = new TableSpec("link-cursors-v1", BYTES + WORDS).startingEmpty();

    Position get(LoopPhase phase) {
        return get(phase.table(TABLE));
    }

    Position get(TableView cursors) {
        int row = cursors.find(number);
        if (row == KeyedRows.ABSENT) {
            return Position.START;
        }
        ByteBuffer bytes = ByteBuffer.allocate(WORDS * Long.BYTES);
        for (int word = 0; word < WORDS; word++) {
            bytes.putLong(cursors.get(row, BYTES + word));
        }
        byte[] kind = new byte[(int) cursors.get(row, LENGTH)];
        bytes.get(0, kind);
        return new Position(cursors.get(row, KEY), cursors.get(row, VALUE), kind);
    }

    void set(LoopPhase phase, Position position) {
        Table cursors = phase.table(TABLE);
        int row = cursors.insert(number);
        cursors.setPair(row, KEY, position.key(), position.value());
        cursors.set(row, LENGTH, position.bytes().length);
        ByteBuffer bytes = ByteBuffer.wrap(Arrays.copyOf(position.bytes(), WORDS * Long.BYTES));
        for (int word = 0; word < WORDS; word++) {
            cursors.set(row, BYTES + word, bytes.getLong());
        }
    }
}
