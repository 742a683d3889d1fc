package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.Bypasses;
import java.util.stream.IntStream;

/** Finds the nodes of a repair's new {@link Bypasses}, and has every partition store those. */
final class Bypassing implements Loop {
    /** A row of the archive, whose field 0 has made way for a partition's address and follows the others. */
    static final Channel CHANNEL = Channel.byAddress("bypasses-to-all", Bypasses.ARCHIVE.width() + 1);

    private static final int NODES = 4;
    private static final int ANSWERED = 2;

    private final LoopContext context;
    private final Rows bypasses;
    private final Inquiry nodes;

    Bypassing(LoopContext context, Rows bypasses) {
        this.context = context;
        this.bypasses = bypasses;
        nodes = new Inquiry(
                context,
                (_, found, answers) -> IntStream.range(0, found.length)
                        .forEach(row -> answers.set(row, 1, Keys.address(context.partition(), found[row]))));
    }

    @Override
    public void entry(Superstep step) {
        for (int row = 0; row < bypasses.size(); row++) {
            for (int field = 0; field < NODES; field++) {
                nodes.aboutAccount(step, bypasses.get(row, field));
            }
        }
    }

    @Override
    public void step(Superstep step) {
        nodes.exchange(step);
        for (int row = 0; step.number() == ANSWERED && row < bypasses.size(); row++) {
            tellAll(step, row);
        }
        Rows stored = new Rows(Bypasses.ARCHIVE.width());
        for (Rows batch : step.inbox(CHANNEL)) {
            for (int row = 0; row < batch.size(); row++) {
                int added = stored.add(
                        batch.get(row, stored.width()), batch.get(row, 1), batch.get(row, 2), batch.get(row, 3));
                stored.set(added, Bypasses.TIME, batch.get(row, Bypasses.TIME));
                stored.appendBytesOf(batch, row);
            }
        }
        step.archive(Bypasses.ARCHIVE).append(stored);
    }

    private void tellAll(Superstep step, int row) {
        Rows message = new Rows(CHANNEL.width(), 1);
        message.add();
        for (int field = 0; field < NODES; field++) {
            message.set(
                    0,
                    field == 0 ? CHANNEL.width() - 1 : field,
                    nodes.get(nodes.aboutAccount(step, bypasses.get(row, field)), 1));
        }
        message.set(0, Bypasses.TIME, bypasses.get(row, Bypasses.TIME));
        message.appendBytesOf(bypasses, row);
        for (int partition = 0; partition < context.partitions(); partition++) {
            message.set(0, 0, Keys.address(partition, 0));
            step.outbox(CHANNEL).sendCopy(message, 0);
        }
    }
}
