package dev.windlass.engine.writers;

import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.WriterCalls;
import dev.windlass.engine.protocol.WriterCalls.Recall;
import dev.windlass.engine.protocol.WriterCalls.Shown;
import dev.windlass.engine.protocol.WriterCalls.ShownMarks;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Remembers the writers' marks that this node has told clients. A mark is not stored, so a new coordinator collects
 * them from the nodes. It then neither tells a client an older one nor waits for the writers to repeat theirs.
 */
final class MarkMemory {
    private final NodeContext node;

    /** The marks, with the most recently told last. */
    private final LinkedHashMap<Registration, Long> marks = new LinkedHashMap<>();

    private record Registration(String name, long call) {}

    MarkMemory(NodeContext node) {
        this.node = node;
        node.rpc().serveNotices(ShownMarks.class, (_, shown) -> shown.all().forEach(this::remember));
        node.rpc()
                .serveAtOnce(
                        Recall.class,
                        _ -> new ShownMarks(marks.entrySet().stream()
                                .map(entry -> new Shown(
                                        entry.getKey().name(), entry.getKey().call(), entry.getValue()))
                                .toList()));
    }

    /**
     * Remembers marks before clients are told of them. The coordinator's own node also sends them to another, since
     * they would otherwise be lost with it.
     */
    void noteShown(List<Shown> shown) {
        shown.forEach(this::remember);
        if (node.view().coordinator() == node.id() && !shown.isEmpty()) {
            node.lineup()
                    .nodes()
                    .filter(other -> other != node.id() && !node.view().isDown(other))
                    .findFirst()
                    .ifPresent(other -> node.rpc().tell(other, new ShownMarks(shown)));
        }
    }

    private void remember(Shown shown) {
        Registration registration = new Registration(shown.name(), shown.registration());
        marks.putLast(registration, Math.max(shown.mark(), marks.getOrDefault(registration, Long.MIN_VALUE)));
        if (marks.size() > WriterCalls.MAX_WRITERS) {
            marks.pollFirstEntry();
        }
    }
}
