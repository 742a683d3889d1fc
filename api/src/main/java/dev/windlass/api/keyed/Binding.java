package dev.windlass.api.keyed;

import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import java.util.function.IntUnaryOperator;

/**
 * Where one {@link State} is during one call of the engine.
 *
 * @param find gives the cell of a key's slot in the loop, which may not exist
 * @param insert gives the cell of a key's slot in the loop, after making it exist
 */
record Binding<S>(Cells<S> cells, IntUnaryOperator find, IntUnaryOperator insert) {
    static <S> Binding<S> of(State<S> state, LoopContext context, LoopPhase phase, KeyedRows keys) {
        Store<?, S> store = state.store;
        return store == null || state.isInLoop.getAsBoolean()
                ? inLoop(state, context)
                : inStore(store, context, phase, keys);
    }

    /** Writes the values that the loop has kept for a store into that store. */
    static <S> void writeBack(State<S> state, LoopContext context, Finish finish, KeyedRows keys) {
        Store<?, S> store = state.store;
        if (store != null && state.isInLoop.getAsBoolean()) {
            Cells<S> kept = inLoop(state, context).cells;
            Binding<S> stored = inStore(store, context, finish, keys);
            for (int slot = 0; slot < keys.size(); slot++) {
                if (kept.has(slot)) {
                    stored.cells.copy(stored.insert.applyAsInt(slot), kept, slot);
                }
            }
        }
    }

    private static <S> Binding<S> inLoop(State<S> state, LoopContext context) {
        Rows rows = context.rows(state.name, Cells.width(state.schema));
        KeyedRows chunks = context.keyedRows(state.name + ".text", Cells.CHUNK_WIDTH);
        Cells<S> cells = new Cells<>(
                state.schema,
                new Cells.Area(rows, Math::toIntExact, rows::set),
                new Cells.Area(chunks, chunks::insert, chunks::set),
                Cells.LASTING);
        return new Binding<>(cells, slot -> slot, slot -> {
            while (rows.size() <= slot) {
                rows.add();
            }
            return slot;
        });
    }

    private static <S> Binding<S> inStore(Store<?, S> store, LoopContext context, LoopPhase phase, KeyedRows keys) {
        Table table = phase.table(store.table);
        Table chunks = phase.table(store.chunks);
        return new Binding<>(
                new Cells<>(
                        store.values(),
                        new Cells.Area(table, table::insert, table::set),
                        new Cells.Area(chunks, chunks::insert, chunks::set),
                        store.stampOf(context.window())),
                slot -> table.find(keys.get(slot, 0), keys.bytes(), keys.bytesOffset(slot), keys.bytesLength(slot)),
                slot -> table.insert(keys.get(slot, 0), keys.bytes(), keys.bytesOffset(slot), keys.bytesLength(slot)));
    }
}
