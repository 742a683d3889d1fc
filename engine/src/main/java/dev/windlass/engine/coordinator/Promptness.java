package dev.windlass.engine.coordinator;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Finds the nodes that may be declared down after a shorter silence than usual, in a cluster whose rounds are so short
 * that the usual wait would be most of a failure's cost. A node is <em>prompt</em> while neither it nor many others
 * have lately been late. {@link SilenceLimit} decides for all other nodes.
 */
final class Promptness {
    /**
     * The rounds of silence after which a prompt node, one that has lately answered on time, is declared down. With
     * rounds of 250 ms it is then half a second late.
     */
    static final int PROMPT_ROUNDS = 2;

    /** A silence of so many rounds counts as a late answer. It is then a quarter of a second late. */
    static final int HICCUP_ROUNDS = 2;

    /** Where a link waits for longer anyway, a second gained is not worth a false alarm. */
    private static final long MAX_WAIT_MILLIS = 2_000;

    private static final int MEMORY_ROUNDS = 240;

    /** A new process is late now and then, which says nothing about its machine. */
    private static final int WARM_UP_ROUNDS = 60;

    private static final int MIN_WITNESSES = 2;
    private static final int NODES_PER_WITNESS = 10;

    private final LongSupplier round;
    private final Map<Integer, Long> hiccupRounds = new HashMap<>();
    private final Map<Integer, Long> startRounds = new HashMap<>();
    private final long knownFromRound;
    private boolean matters;

    /**
     * {@code inherited} tells whether the previous coordinator had been answering on time. If so, no warm-up is needed.
     */
    Promptness(LongSupplier round, boolean inherited) {
        this.round = round;
        this.knownFromRound = inherited ? 0 : WARM_UP_ROUNDS;
    }

    void review(EngineSettings settings, ClockMode clock) {
        matters = clock == ClockMode.WALL
                && settings.maxRetryWait().toMillis()
                        <= MAX_WAIT_MILLIS
                                - settings.window().toMillis()
                                - settings.grace().toMillis();
        hiccupRounds.values().removeIf(at -> round.getAsLong() - at >= MEMORY_ROUNDS);
        startRounds.values().removeIf(at -> round.getAsLong() - at >= WARM_UP_ROUNDS);
    }

    void noteStart(int node, long ageRounds) {
        startRounds.put(node, round.getAsLong() - ageRounds);
    }

    /**
     * Notes that a node has answered, and remembers if it was late. A silence beyond the ordinary limit was a failure,
     * and is no reason to wait longer for the next.
     */
    void noteAnswer(int node, int silentRounds) {
        if (silentRounds >= HICCUP_ROUNDS
                && silentRounds <= SilenceLimit.ORDINARY_ROUNDS
                && !startRounds.containsKey(node)) {
            hiccupRounds.put(node, round.getAsLong());
        }
    }

    boolean isPrompt(int node, int nodes) {
        return matters
                && round.getAsLong() >= knownFromRound
                && hiccupRounds.size() < Math.max(MIN_WITNESSES, nodes / NODES_PER_WITNESS)
                && !hiccupRounds.containsKey(node)
                && !startRounds.containsKey(node);
    }
}
