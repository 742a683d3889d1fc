package dev.windlass.engine.protocol;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.WriterMark;
import dev.windlass.engine.WriterState;
import dev.windlass.engine.WriterTerms;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.wire.Message;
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

    /** Registers or renews a writer, or ends it if there is no mark. {@code call} is random, and the same for all tries of a client's call. */
    public record Order(WriterId id, @Nullable Long mark, WriterTerms terms, Orders.Basis basis, long call) {}

    /**
     * All that a node has heard from writers since its last relay.
     *
     * @param sending the writers that batches have named
     * @param oldSigns those of them that were last named before a relay that failed
     */
    public record Relay(int node, List<Order> orders, List<String> sending, List<OldSign> oldSigns)
            implements Request<Outcomes> {}

    /** A sign of life that was first sent at least so long ago. */
    public record OldSign(String name, long ageMillis) {}

    /** An outcome for each order, and the marks of the writers that are sending and registered. */
    public record Outcomes(List<Outcome> all, List<WriterMark> marks) {}

    /**
     * The outcome of an order. It has no state and no refusal for a writer that has been ended. {@code registration} is
     * the call that registered the writer.
     */
    public record Outcome(
            @Nullable WriterState state, @Nullable Refusal refusal, long registration) {}

    /** An {@link EngineException} that concerns only one order. */
    public record Refusal(EngineException.Reason reason, String message) {}

    public record ReadMarks() implements Request<Marks> {
        @Override
        public Network.Lane lane() {
            return Network.Lane.BULK;
        }
    }

    /** A writer's mark that a reply has told a client. It says nothing about another registration of that name. */
    public record Shown(String name, long registration, long mark) {}

    /** A new coordinator's request to each node for the writers' marks that it knows clients to have been told. */
    public record Recall() implements Request<ShownMarks> {}

    /**
     * The answer to a {@link Recall}. The coordinator's own node also sends it to another node as a notice, so that the
     * marks that it tells clients outlive it.
     */
    public record ShownMarks(List<Shown> all) implements Message {}

    /** The marks of all writers, by name. */
    public record Marks(List<WriterMark> all) {}
}
