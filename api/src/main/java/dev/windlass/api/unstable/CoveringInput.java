package dev.windlass.api.unstable;

import dev.windlass.api.Declaration;
import dev.windlass.api.Rows;
import java.util.function.Function;

/**
 * Declares ordered input that acts on other records, as one that takes them back does. A cluster puts such input into no earlier window than
 * any record that it covers and that was accepted before it.
 *
 * @param coverOf returns what the rows of one such request cover
 */
public record CoveringInput(Function<Rows, Cover> coverOf) implements Declaration.Unstable {
    /** Tells which records are covered. Several threads may use it at once. */
    @FunctionalInterface
    public interface Cover {
        boolean includes(Rows records, int row);
    }

    @Override
    public String name() {
        return "covering-input";
    }
}
