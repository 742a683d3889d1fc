package dev.windlass.cli.jobs;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Job;
import dev.windlass.api.keyed.KeyedLoop;
import dev.windlass.api.keyed.Store;

/** Each record has so many messages sent, evenly to a thousand keys, which count them. */
public final class FloodJob implements Job {
    public record Order(long messages) {}

    @Override
    public void define(Dataflow flow) {
        var loop = KeyedLoop.over(
                flow.source(Order.class), Long.class, Long.class, (order, to) -> to.accept(0L, order.messages()));
        var received = loop.state(Store.carried("received", Long.class, Long.class));
        var flood = loop.messages(Long.class);
        loop.entry(key -> {
            for (long left = key.input().getFirst(); left > 0; left--) {
                key.send(flood, left % 1_000, left);
            }
        });
        loop.step(key -> key.set(received, (long) key.received(flood).size()));
    }
}
