package dev.windlass.server.files;

import dev.windlass.components.link.LinkEnd;
import dev.windlass.server.CommandFailure;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * Stops a file whose columns may hold two kinds of id, if an id could be in both: customer 7 is not device 7. Integers
 * are compared by their ranges in all the files, which takes no memory, and other ids in the sample. For any thread.
 */
final class SharedIds {
    private record Range(LongAccumulator min, LongAccumulator max) {
        Range() {
            this(new LongAccumulator(Math::min, Long.MAX_VALUE), new LongAccumulator(Math::max, Long.MIN_VALUE));
        }
    }

    /** The ranges so far. Columns of one name in several files have one range. */
    static final class Ranges {
        private final Map<String, Range> byColumn = new HashMap<>();

        private Range of(Role end, Columns columns) {
            String name = columns.nameOf(end);
            return byColumn.computeIfAbsent(name.isEmpty() ? end.word() : name, _ -> new Range());
        }
    }

    private final Columns columns;
    private final boolean twoKinds;
    private final Range src;
    private final Range dst;

    SharedIds(Columns columns, Sample body, Ranges ranges) {
        src = ranges.of(Role.SRC, columns);
        dst = ranges.of(Role.DST, columns);
        this.columns = columns;
        twoKinds = columns.mayHoldTwoKinds();
        stopIf(twoKinds && body.shared(columns.of(Role.SRC), columns.of(Role.DST)) > 0);
    }

    void check(LinkEnd end, long id) {
        if (twoKinds) {
            Range range = end == LinkEnd.SRC ? src : dst;
            range.min.accumulate(id);
            range.max.accumulate(id);
            stopIf(Math.max(src.min.get(), dst.min.get()) <= Math.min(src.max.get(), dst.max.get()));
        }
    }

    private void stopIf(boolean overlap) {
        if (overlap) {
            String both = columns.describe(Role.SRC) + " and " + columns.describe(Role.DST);
            throw new CommandFailure(both + " may be two kinds of id, and they overlap. If they are, keep them apart"
                    + " with --src-prefix and --dst-prefix, as in --src-prefix user:. If they are one kind, add"
                    + " --src %d --dst %d".formatted(columns.of(Role.SRC) + 1, columns.of(Role.DST) + 1));
        }
    }
}
