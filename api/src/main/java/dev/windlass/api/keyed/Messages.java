package dev.windlass.api.keyed;

import dev.windlass.api.Channel;
import dev.windlass.api.Combiner;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One kind of message between the keys of one {@link KeyedLoop}. What is sent in a round arrives in the next, exactly
 * once.
 *
 * @param <K> the type of key
 * @param <M> the type of message
 */
public final class Messages<K, M> extends Part {
    final Pairs<K, M> pairs;
    final @Nullable BinaryOperator<M> combiner;
    final Channel channel;

    /** The combiner on rows. Text cannot be rewritten in place, so messages with text are combined when they are read. */
    final @Nullable Combiner inPlace;

    Messages(Blueprint<K, ?> loop, String name, Pairs<K, M> pairs, @Nullable BinaryOperator<M> combiner) {
        super(loop, loop.messages.size());
        this.pairs = pairs;
        this.combiner = combiner;
        Combiner onRows = combiner == null || pairs.values().hasText()
                ? null
                : (into, intoRow, from, fromRow) -> combine(combiner, into, intoRow, from, fromRow);
        this.inPlace = onRows;
        // A sender combines by itself, unless keys have bytes.
        this.channel = new Channel(name, pairs.width(), Routing.BY_KEY, pairs.hasBytes() ? onRows : null);
    }

    private void combine(BinaryOperator<M> operator, Rows into, int intoRow, Rows from, int fromRow) {
        try {
            M combined = operator.apply(pairs.value(into, intoRow), pairs.value(from, fromRow));
            pairs.values().write(combined, into, intoRow, Pairs.VALUE);
        } catch (RuntimeException e) {
            throw KeyFailure.of("combining messages for", pairs.key(from, fromRow), e);
        }
    }
}
