package dev.windlass.components.contraction;

import dev.windlass.api.Finish;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.components.common.LabelQueries;
import dev.windlass.components.link.LoadRows;
import dev.windlass.components.link.RowType;
import java.util.List;

/** Separates the links in a pass's input from its other rows, which are tags, retractions and {@link LoadRows}. */
final class PassInput {
    private static final int COUNT = 1;

    private PassInput() {}

    /** Returns the links, and a stand-in for each account of an export. */
    static List<Rows> links(List<Rows> input) {
        return input.stream().map(PassInput::linksOf).toList();
    }

    private static Rows linksOf(Rows batch) {
        Rows links = RowType.linksOf(batch);
        if (links.size() < batch.size()) {
            LoadRows.addStandIns(batch, links);
        }
        return links;
    }

    static long size(List<Rows> batches) {
        return batches.stream().mapToLong(Rows::size).sum();
    }

    /** Publishes how many of the window's rows so far are not links. */
    static void publishOtherRows(Finish finish, int pass) {
        long others = finish.input().stream()
                .mapToLong(batch -> batch.size() - RowType.linksOf(batch).size())
                .sum();
        if (others == 0 && pass == 0) {
            return;
        }
        Table counted = finish.windowTable("other-rows", COUNT + 1);
        if (others > 0) {
            int slot = counted.insert(0);
            counted.set(slot, COUNT, counted.get(slot, COUNT) + others);
        }
        finish.publish(LabelQueries.OTHER_ROWS, counted.size() == 0 ? 0 : counted.get(0, COUNT));
    }
}
