package dev.windlass.components.contraction.stages;

import dev.windlass.api.LoopContext;

/** A context that forwards all calls to another, except that subclasses choose where its state is kept. */
abstract class ForwardingContext implements LoopContext {
    private final LoopContext context;

    ForwardingContext(LoopContext context) {
        this.context = context;
    }

    @Override
    public long window() {
        return context.window();
    }

    @Override
    public long windowMillis() {
        return context.windowMillis();
    }

    @Override
    public int pass() {
        return context.pass();
    }

    @Override
    public int partition() {
        return context.partition();
    }

    @Override
    public int partitions() {
        return context.partitions();
    }
}
