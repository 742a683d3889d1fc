package dev.windlass.engine.protocol;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.WriterMark;
import dev.windlass.engine.WriterState;
import dev.windlass.engine.WriterTerms;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.wire.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests about named writers and holds that the coordinator answers. */
public final class WriterCalls {
    /** The limit on writers, and separately on holds. */
    public static final int MAX_WRITERS = 10_000;

    private WriterCalls() {}

    /** A writer and a hold may have the same name. */
    public record WriterId(String name, boolean hold) {
        public String inWords() {
            return (hold ? "the hold '" : "the writer '") + name + "'";
        }
    }

    /** Registers or renews a writer, or ends it if there is no mark. */
    public record Order(WriterId id, @Nullable Long mark, WriterTerms terms, Orders.Basis basis) {}

    /**
     * All that a node has heard from writers since its last relay.
     *
     * @param sending the writers that batches have named
     */
    public record Relay(int node, List<Order> orders, List<String> sending) implements Request<Outcomes> {}

    /** An outcome for each order, and the marks of those that are sending and registered. */
    public record Outcomes(List<Outcome> all, List<WriterMark> marks) {}

    /** Has neither part for a writer that has been ended. */
    public record Outcome(
            @Nullable WriterState state, @Nullable Refusal refusal) {}

    /** An {@link EngineException} that concerns only one order. */
    public record Refusal(EngineException.Reason reason, String message) {}

    public record ReadMarks() implements Request<Marks> {
        @Override
        public Network.Lane lane() {
            return Network.Lane.BULK;
        }
    }

    /** Those of all writers, by name. */
    public record Marks(List<WriterMark> all) {}
}
