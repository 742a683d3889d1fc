package dev.windlass.bench.run;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** One figure for each window. */
record Series(String name, List<Double> values) {
    static <T> Series of(String name, List<T> windows, ToDoubleFunction<T> figure) {
        return new Series(name, windows.stream().map(figure::applyAsDouble).toList());
    }

    /** Leaves out the first three windows in ten, in which the JVMs warm up. */
    Series warm() {
        return new Series(name, values.subList(values.size() * 3 / 10, values.size()));
    }

    double median() {
        List<Double> sorted = values.stream().sorted().toList();
        return (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
    }

    double worst() {
        return Collections.max(values);
    }

    /** Describes a series of seconds. */
    @Override
    public String toString() {
        return String.format(Locale.ROOT, "%s: median %.3f s, worst %.3f s", name, median(), worst());
    }
}
