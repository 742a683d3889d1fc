package dev.windlass.components.contraction.stages;

import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;

/** Named numbers that are part of a loop's state. Each is 0 at first. */
@SuppressWarnings("EnumOrdinal")
public final class Variables<N extends Enum<N>> {
    private final Rows values;

    public Variables(LoopContext context, String name) {
        values = context.rows(name, 1);
    }

    public long get(N name) {
        return name.ordinal() < values.size() ? values.get(name.ordinal(), 0) : 0;
    }

    public boolean is(N name) {
        return get(name) != 0;
    }

    public void set(N name, long value) {
        while (values.size() <= name.ordinal()) {
            values.add();
        }
        values.set(name.ordinal(), 0, value);
    }

    public void set(N name, boolean value) {
        set(name, value ? 1 : 0);
    }

    public void add(N name, long change) {
        set(name, get(name) + change);
    }
}
