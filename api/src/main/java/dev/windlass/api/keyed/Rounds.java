package dev.windlass.api.keyed;

import dev.windlass.api.Finish;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** A {@link KeyedLoop} in one partition. Superstep 0 takes the input to its keys, and superstep n + 1 is round n. */
final class Rounds<K, V> implements Loop {
    private static final int EMITTED_BATCH_ROWS = 1 << 16;

    private final Blueprint<K, V> blueprint;
    private final LoopContext context;
    private final Members<K, V> members;
    private final List<Deliveries<?>> deliveries;

    /** The slots of the keys that have asked for the next round. */
    private final Rows active;

    /** The last round that has run. If the loop has ended on its totals, further rows hold those. */
    private final Rows progress;

    Rounds(Blueprint<K, V> blueprint, LoopContext context) {
        this.blueprint = blueprint;
        this.context = context;
        this.members = new Members<>(blueprint, context);
        this.deliveries = blueprint.messages.stream()
                .<Deliveries<?>>map(messages -> new Deliveries<>(messages))
                .toList();
        this.active = context.rows("active", 1);
        this.progress = context.rows("progress", 1);
    }

    @Override
    public void entry(Superstep step) {
        Sender<K, V> sender = new Sender<>(blueprint.input, step.outbox(blueprint.inputChannel), null);
        step.input().forEach(batch -> blueprint.grouping.accept(batch, sender::send));
        progress.add(0);
        step.voteToContinue();
    }

    @Override
    public void step(Superstep step) {
        int round = step.number() - 1;
        KeyTurn<K, V> turn = newTurn(step, round, totalsOf(step));
        if (round > 1 && hasEnded(step, turn)) {
            return;
        }
        progress.set(0, 0, round);
        if (round == 0) {
            members.enter(step.inbox(blueprint.inputChannel));
        }
        for (int kind = 0; kind < deliveries.size(); kind++) {
            deliveries.get(kind).load(step.inbox(blueprint.messages.get(kind).channel), members.keys);
        }
        boolean goesOn = !blueprint.endsAtFixpoint() && round < blueprint.rounds;
        int[] slots = round > 0 && blueprint.endsAtFixpoint()
                ? takeActiveSlots()
                : IntStream.range(0, members.keys.size()).toArray();
        for (int slot : slots) {
            turn.run(slot, round == 0 ? blueprint.entry : blueprint.step);
            if (step.isLastAllowed() && (goesOn || turn.wantsMore())) {
                throw KeyFailure.notConverged(round, turn.id());
            }
        }
        turn.end();
        deliveries.forEach(Deliveries::endRound);
        if (goesOn || !active.isEmpty()) {
            step.voteToContinue();
        }
    }

    @Override
    public void finish(Finish finish) {
        BiConsumer<Key<K, V>, Rows> function = blueprint.finish;
        if (function != null) {
            finishKeys(finish, function);
        }
        blueprint.states.forEach(state -> Binding.writeBack(state, context, finish, members.keys));
    }

    private void finishKeys(Finish finish, BiConsumer<Key<K, V>, Rows> function) {
        long[] totals = progress.size() == 1
                ? totalsOf(finish)
                : IntStream.range(1, progress.size())
                        .mapToLong(row -> progress.get(row, 0))
                        .toArray();
        deliveries.forEach(kind -> kind.load(List.of(), members.keys));
        KeyTurn<K, V> turn = newTurn(finish, (int) progress.get(0, 0), totals);
        for (int slot = 0; slot < members.keys.size(); ) {
            Rows emitted = new Rows(blueprint.emittedWidth);
            while (slot < members.keys.size() && emitted.size() < EMITTED_BATCH_ROWS) {
                turn.run(slot++, key -> function.accept(key, emitted));
            }
            finish.emit(emitted);
        }
    }

    /**
     * Tests the previous round's totals. Rounding could, in a very large cluster, make partitions disagree on a sum that
     * is right at the threshold. The first to stop then stops the others, a round later.
     */
    private boolean hasEnded(Superstep step, Totals totals) {
        if (blueprint.isDone == null || (step.aggregated(blueprint.stops) == 0 && !blueprint.isDone.test(totals))) {
            return false;
        }
        if (progress.size() == 1) {
            for (long total : totalsOf(step)) {
                progress.add(total);
            }
        }
        step.contribute(blueprint.stops, 1);
        return true;
    }

    private int[] takeActiveSlots() {
        Slots slots = new Slots();
        deliveries.forEach(kind -> kind.forEachReceiver(slots::add));
        for (int row = 0; row < active.size(); row++) {
            slots.add((int) active.get(row, 0));
        }
        active.truncate(0);
        return slots.sortedDistinct(members.keys.size());
    }

    private long[] totalsOf(LoopPhase phase) {
        return blueprint.totals.stream()
                .mapToLong(total -> phase.aggregated(total.aggregate))
                .toArray();
    }

    private KeyTurn<K, V> newTurn(LoopPhase phase, int round, long[] totals) {
        return new KeyTurn<>(blueprint, context, phase, members, deliveries, active, round, totals);
    }
}
