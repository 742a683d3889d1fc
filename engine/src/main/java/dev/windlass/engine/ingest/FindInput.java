package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.engine.InputWindows;
import dev.windlass.engine.Submission;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.wire.Request;
import java.util.List;

/**
 * Asks the owner of some partitions which of their unpublished windows have input.
 *
 * @param epoch of a plan that gives it those
 * @param covering if it has any rows, only the records that those cover count for the last window
 * @param afterWindow no earlier last window is of interest
 * @param screening the {@linkplain Submission#screening edition} that the node is to require from now on
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared or changed.
public record FindInput(long epoch, int[] partitions, Rows covering, long afterWindow, int screening)
        implements Request<InputWindows> {
    @Override
    public Network.Lane lane() {
        return Network.Lane.BULK;
    }

    @Override
    public boolean outlastsTimeOut() {
        return true;
    }

    public InputWindows answer(NodeContext node, List<InputLog> logs) {
        InputWindows found = InputWindows.NONE;
        for (InputLog log : logs) {
            found = found.and(log.windows());
        }
        if (covering.isEmpty()) {
            return found;
        }
        CoverScan scan = new CoverScan(node, CoverScan.coverOf(covering, node), afterWindow);
        logs.forEach(log -> log.scan(scan));
        return new InputWindows(found.firstWindow(), scan.lastWindow());
    }
}
