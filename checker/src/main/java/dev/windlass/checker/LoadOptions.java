package dev.windlass.checker;

import dev.windlass.checker.history.BindingRules;
import dev.windlass.checker.history.ReadKind;
import dev.windlass.checker.history.Run;
import dev.windlass.checker.traffic.Traffic;
import java.net.URI;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options of every command that records a history. */
final class LoadOptions {
    @Option(names = "--duration", paramLabel = "TIME", defaultValue = "2m", description = "How long the load lasts.")
    Duration duration = Duration.ZERO;

    @Option(names = "--rate", paramLabel = "N", description = "Links a second.")
    int linksPerSecond = 20_000;

    @Option(names = "--seed", paramLabel = "N", description = "Decides the traffic and the faults.")
    long seed = 1;

    @Option(names = "--window", paramLabel = "TIME", defaultValue = "5s", description = "The cluster's window length.")
    Duration window = Duration.ZERO;

    @Option(names = "--grace", paramLabel = "TIME", defaultValue = "5s", description = "The cluster's grace.")
    Duration grace = Duration.ZERO;

    @Option(
            names = "--clock",
            description =
                    "The cluster's clock: wall, manual, or, for local only, kafka or kafka-wall: the manual or the wall one, with all links sent through Kafka.")
    Run.Clock clock = Run.Clock.WALL;

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            defaultValue = "3s",
            description = "How long a client waits before it tries another node.")
    Duration timeout = Duration.ZERO;

    @Option(
            names = "--patience",
            paramLabel = "TIME",
            defaultValue = "3m",
            description = "How long the cluster may take to start or to recover.")
    Duration patience = Duration.ZERO;

    @Option(
            names = "--skip-reads",
            paramLabel = "READ",
            split = ",",
            description = "Reads not to make, of: ${COMPLETION-CANDIDATES}.")
    Set<ReadKind> skippedReads = EnumSet.noneOf(ReadKind.class);

    /**
     * Checks a cluster whose deny-list must not be touched. It is off because the deny-list's promises then go
     * unchecked. Nothing was measured. See journal/decisions/testing/outside-checker.md.
     */
    @Option(names = "--skip-deny-list", description = "Leaves the deny-list alone.")
    boolean skipDenyList;

    /**
     * Checks retraction too. It is off because the check then keeps every link in memory. Turn it on in runs of minutes.
     * See journal/decisions/state/taking-links-back.md.
     */
    @Option(names = "--retract", description = "Also retracts accounts, pairs and ranges of time.")
    boolean retracts;

    /**
     * Checks the rules by which windows wait for senders that register no name. It is off because our own clients are
     * named writers. Turn it on after a change to those rules. See
     * journal/decisions/closing/rules-for-plain-senders.md.
     */
    @Option(names = "--plain", description = "On the wall clock, sends plain batches and not as named writers.")
    boolean plain;

    @Option(
            names = "--bind-kinds",
            paramLabel = "K[,K...]",
            showDefaultValue = Visibility.NEVER,
            description = "The cluster's kinds that bind. Links have card, device, transfer or none.")
    @Nullable
    String bindKinds;

    @Option(
            names = "--cap",
            paramLabel = "PREFIX=N",
            showDefaultValue = Visibility.NEVER,
            description = "One of the cluster's caps. Ids are integers, or start with card:. May be repeated.")
    Map<String, Integer> caps = new TreeMap<>();

    BindingRules binding() {
        return new BindingRules(bindKinds == null ? List.of() : List.of(bindKinds.split(",", -1)), caps);
    }

    boolean usesWriters() {
        return clock == Run.Clock.WALL && !plain;
    }

    void validate() {
        if (linksPerSecond < 1 || linksPerSecond > 2_000_000) {
            throw new IllegalArgumentException("--rate must be from 1 to 2000000");
        }
        if (window.isZero() || timeout.isZero()) {
            throw new IllegalArgumentException("--window and --timeout must be longer than 0");
        }
    }

    Run run(List<URI> urls) {
        Set<ReadKind> reads = EnumSet.allOf(ReadKind.class);
        reads.removeAll(skippedReads);
        if (caps.isEmpty()) {
            reads.remove(ReadKind.FULL_ACCOUNTS);
        }
        return new Run(new Traffic(seed, window.toMillis(), grace.toMillis()), clock, urls, reads, binding());
    }
}
