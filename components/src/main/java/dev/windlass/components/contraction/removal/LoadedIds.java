package dev.windlass.components.contraction.removal;

import dev.windlass.api.Channel;
import dev.windlass.api.LaterWindow;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.link.IdDigest;
import dev.windlass.components.link.LoadRows;
import dev.windlass.components.link.RowType;
import java.util.List;

/** Takes the ids that an export lists as once retracted from a pass's input to their owners' {@link RetractedIds}. */
final class LoadedIds {
    /** A row has an {@link IdDigest}. */
    static final Channel CHANNEL = Channel.byKey("loaded-retracted-ids", 2).asTrailing();

    private LoadedIds() {}

    /** Returns the later windows before the first that has such ids, which needs a pass of its own. */
    static List<LaterWindow> before(List<LaterWindow> offered) {
        return offered.stream()
                .takeWhile(later -> LoadRows.digests(later.input(), RowType.ONCE_RETRACTED)
                        .findAny()
                        .isEmpty())
                .toList();
    }

    static void send(Superstep step) {
        LoadRows.digests(step.input(), RowType.ONCE_RETRACTED)
                .forEach(id -> step.outbox(CHANNEL).send(id.key(), id.secondHash()));
    }

    static void store(LoopPhase phase, long window) {
        for (Rows ids : phase.inbox(CHANNEL)) {
            for (int row = 0; row < ids.size(); row++) {
                RetractedIds.addLoaded(phase, window, new IdDigest(ids.get(row, 0), ids.get(row, 1)));
            }
        }
    }
}
