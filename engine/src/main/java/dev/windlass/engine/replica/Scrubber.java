package dev.windlass.engine.replica;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Limit;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.protocol.NodeContext;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks all of a node's spilled pages once one of them has turned out to be damaged. What harms one file usually harms others,
 * and each would otherwise be found by a read or a window that then has to wait.
 */
final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

    private final NodeContext node;
    private final Supplier<List<MemoryCopy>> copies;
    private final Signal changed;
    private boolean wanted;

    Scrubber(NodeContext node, Supplier<List<MemoryCopy>> copies) {
        this.node = node;
        this.copies = copies;
        this.changed = new Signal(node.fibers());
        node.fibers().spawn(this::run);
    }

    /** Has all spilled pages checked. Any thread may call this. */
    void noteDamage() {
        node.fibers().runInTurn(() -> {
            wanted = true;
            changed.raise();
        });
    }

    /** Checks a slice of each copy in rotation, so that a large sound one does not hide the others' damage for long. */
    private void run() {
        while (true) {
            changed.await(() -> wanted);
            List<BooleanSupplier> checks = copies.get().stream()
                    .map(copy -> copy.state().spilledPagesCheck())
                    .toList();
            while (!checks.isEmpty()) {
                checks = checks.stream()
                        .filter(check -> node.fibers().compute(() -> checkSlice(check)))
                        .toList();
            }
            wanted = false;
        }
    }

    private boolean checkSlice(BooleanSupplier check) {
        int sliceBytes = node.tuning().limit(Limit.IMAGE_SLICE_BYTES);
        boolean more = true;
        try {
            for (int bytes = 0;
                    more && bytes < sliceBytes;
                    bytes += node.platform().pages().pageBytes()) {
                more = check.getAsBoolean();
            }
            return more;
        } catch (EngineException e) {
            LOG.debug("A check of spilled pages has ended early: {}", e.getMessage());
            return false;
        }
    }
}
