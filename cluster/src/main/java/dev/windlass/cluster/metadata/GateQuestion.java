package dev.windlass.cluster.metadata;

import dev.windlass.cluster.Electorate;
import dev.windlass.cluster.NodeList;
import org.jspecify.annotations.Nullable;

/** What a {@link GateCall} may ask. */
sealed interface GateQuestion {
    GateMessage<GateQuestion> MESSAGE = new GateMessage<>(GateQuestion.class, "GateQuestion");

    record AskStanding(Voter from) implements GateQuestion {}

    record AskHistory(Voter from) implements GateQuestion {}

    record ExchangeLists(@Nullable NodeList list, boolean unconfirmed) implements GateQuestion {}

    record Restart() implements GateQuestion {}

    /** Says which set of voters the caller belongs to. */
    record Voter(long cluster, int electorate) {
        static Voter of(Electorate electorate) {
            return new Voter(electorate.cluster(), electorate.number());
        }

        boolean isOf(@Nullable Electorate other) {
            return other != null && equals(of(other));
        }
    }
}
