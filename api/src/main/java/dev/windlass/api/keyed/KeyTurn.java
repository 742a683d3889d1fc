package dev.windlass.api.keyed;

import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link Key} that one partition hands to the job during one round. It is moved from key to key. */
@SuppressWarnings("unchecked") // What is kept for a handle is at the handle's number, and has its type.
final class KeyTurn<K, V> implements Key<K, V> {
    private final Blueprint<K, V> blueprint;
    private final LoopContext context;
    private final LoopPhase phase;
    private final Members<K, V> members;
    private final List<Deliveries<?>> deliveries;
    private final Rows active;
    private final int round;
    private final long[] totals;
    private final long[] contributed;
    private final @Nullable Sender<?, ?>[] senders;
    private final @Nullable Binding<?>[] bindings;
    private final Map<SetStore<?, ?>, SetEditor<?>> editors = new HashMap<>();
    private int slot;
    private boolean hasSent;

    KeyTurn(
            Blueprint<K, V> blueprint,
            LoopContext context,
            LoopPhase phase,
            Members<K, V> members,
            List<Deliveries<?>> deliveries,
            Rows active,
            int round,
            long[] totals) {
        this.blueprint = blueprint;
        this.context = context;
        this.phase = phase;
        this.members = members;
        this.deliveries = deliveries;
        this.active = active;
        this.round = round;
        this.totals = totals;
        this.contributed = blueprint.totals.stream()
                .mapToLong(total -> total.aggregate.identity())
                .toArray();
        this.senders = new Sender<?, ?>[blueprint.messages.size()];
        this.bindings = new Binding<?>[blueprint.states.size()];
    }

    void run(int keySlot, Consumer<Key<K, V>> function) {
        slot = keySlot;
        try {
            function.accept(this);
        } catch (Throwable e) {
            throw KeyFailure.of(phase instanceof Superstep ? "in round " + round + " of" : "finishing", id(), e);
        }
    }

    /** Tells whether any key so far has asked for another round. */
    boolean wantsMore() {
        return hasSent || !active.isEmpty();
    }

    /** Hands the round's last messages and its totals to the engine. */
    void end() {
        for (Sender<?, ?> sender : senders) {
            if (sender != null) {
                sender.flush();
            }
        }
        for (int number = 0; number < contributed.length; number++) {
            stepping().contribute(blueprint.totals.get(number).aggregate, contributed[number]);
        }
    }

    @Override
    public K id() {
        return members.id(slot);
    }

    @Override
    public long window() {
        return context.window();
    }

    @Override
    public int round() {
        return round;
    }

    @Override
    public List<V> input() {
        return members.input(slot);
    }

    @Override
    public <M> List<M> received(Messages<K, M> messages) {
        List<M> received =
                (List<M>) deliveries.get(messages.numberIn(blueprint)).of(slot);
        return messages.combiner == null || received.size() < 2
                ? received
                : List.of(received.stream().reduce(messages.combiner).orElseThrow());
    }

    @Override
    public <M> void send(Messages<K, M> messages, K to, M message) {
        int number = messages.numberIn(blueprint);
        Sender<K, M> sender = (Sender<K, M>) senders[number];
        if (sender == null) {
            sender = new Sender<>(messages.pairs, stepping().outbox(messages.channel), messages.inPlace);
            senders[number] = sender;
        }
        if (round < blueprint.rounds) {
            sender.send(to, message);
            hasSent = true;
        }
    }

    @Override
    public void stayActive() {
        stepping();
        if (blueprint.endsAtFixpoint()) {
            active.add(slot);
        }
    }

    @Override
    public <S> @Nullable S get(State<S> state) {
        Binding<S> binding = bind(state);
        return binding.cells().get(binding.find().applyAsInt(slot));
    }

    @Override
    public <S> Set<S> get(SetState<S> state) {
        SetStore<?, ?> store = blueprint.sets.get(state.numberIn(blueprint)).store;
        SetEditor<S> editor = (SetEditor<S>) editors.computeIfAbsent(store, _ -> new SetEditor<>(store, phase));
        return editor.setOf(members.keys.rows(), slot);
    }

    @Override
    public <S> void set(State<S> state, S value) {
        Binding<S> binding = bind(state);
        binding.cells().set(binding.insert().applyAsInt(slot), value);
    }

    @Override
    public void clear(State<?> state) {
        Binding<?> binding = bind(state);
        binding.cells().clear(binding.find().applyAsInt(slot));
    }

    @Override
    public void add(Total.OfLong total, long value) {
        contribute(total, value);
    }

    @Override
    public void add(Total.OfDouble total, double value) {
        contribute(total, Double.doubleToLongBits(value));
    }

    @Override
    public long total(Total.OfLong total) {
        return totals[total.numberIn(blueprint)];
    }

    @Override
    public double total(Total.OfDouble total) {
        return Double.longBitsToDouble(totals[total.numberIn(blueprint)]);
    }

    private void contribute(Total total, long value) {
        stepping();
        int number = total.numberIn(blueprint);
        contributed[number] = total.aggregate.fold().applyAsLong(contributed[number], value);
    }

    private <S> Binding<S> bind(State<S> state) {
        int number = state.numberIn(blueprint);
        Binding<S> binding = (Binding<S>) bindings[number];
        if (binding == null) {
            binding = Binding.of(state, context, phase, members.keys);
            bindings[number] = binding;
        }
        return binding;
    }

    private Superstep stepping() {
        if (phase instanceof Superstep step) {
            return step;
        }
        throw new IllegalStateException("The loop has ended: the finish cannot send, stay active or add to a total");
    }
}
