package dev.windlass.cli.remote.kafka;

import dev.windlass.cli.remote.RemoteCommand;
import dev.windlass.cli.remote.kafka.fields.RecordFields;
import dev.windlass.client.ClientOptions;
import dev.windlass.client.WindlassClient;
import dev.windlass.files.TimeScale;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.SourceStats;
import dev.windlass.kafka.source.KafkaSource;
import dev.windlass.kafka.source.parsing.RecordParser;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Times;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a {@link KafkaSource} in the foreground. */
@Command(
        name = "kafka",
        description =
                "Feed a cluster from a Kafka topic of JSON links, or of accounts to tag, until stopped. Windows wait for a lagging partition.",
        sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class KafkaCommand extends RemoteCommand {
    private static final long REPORT_SECONDS = 10;

    @Parameters(paramLabel = "TOPIC", description = "The topic to read.")
    private String topic;

    @Mixin
    private KafkaOptions kafka;

    @Option(
            names = "--group",
            paramLabel = "G",
            description = "The consumer group. Default: windlass-TOPIC, or windlass-TOPIC-tag-NAME.")
    private @Nullable String group;

    @Option(
            names = "--from",
            paramLabel = "WHERE",
            description = "Where a group with no offsets starts: earliest, latest, or a record's timestamp such as"
                    + " 2026-01-31T12:00:00Z. Default: earliest. With offsets, it believes those that a tool has set.")
    private String from = "earliest";

    @Mixin
    private RecordFields fields;

    @Option(
            names = "--dead-letters",
            paramLabel = "T",
            description = "The topic for rejected links. Default: TOPIC-rejected.")
    private @Nullable String deadLetterTopic;

    /**
     * Publishes a quiet topic's last window without waiting for later links. It is off because it closes windows by the
     * present time, which would make the rest of a replay late. Turn it on if the topic is fed as things happen. The
     * gain was not measured. See journal/decisions/kafka/kafka-batches.md.
     */
    @Option(
            names = "--live",
            description = "On the manual clock, close windows as time passes, also when no links arrive.")
    private boolean live;

    /**
     * Keeps the links of a partition that has outlasted --max-hold. It is off because it changes their times. Turn it on if a link
     * in a later window is better than a dead letter. See journal/decisions/kafka/source-as-a-writer.md.
     */
    @Option(
            names = "--late",
            paramLabel = "HOW",
            description =
                    "What becomes of a late link: reject, or restamp it to the first open window. With restamp-all, a new group"
                            + " also restamps the links from before it began. Default: reject.")
    private String late = "reject";

    @Option(
            names = "--grace",
            paramLabel = "D",
            defaultValue = "5s",
            description = "How far out of order a partition may be. Default: 5s.")
    private Duration grace;

    @Option(
            names = "--idle-after",
            paramLabel = "D",
            defaultValue = "5s",
            description = "A partition with nothing to read for this long holds no window. Default: 5s.")
    private Duration idleAfter;

    @Option(
            names = "--max-hold",
            paramLabel = "D",
            defaultValue = "5m",
            description = "How long a window waits for a lagging partition. Default: 5m.")
    private Duration maxHold;

    private String lastReport = "";

    /**
     * Turns off the client's logging of retries and its automatic writer. The source logs each cause of an outage once, and its
     * whole consumer group is one writer.
     */
    @Override
    protected ClientOptions adjust(ClientOptions options) {
        return options.withOnRetry(_ -> {}).withAutomaticHolds(false);
    }

    @Override
    protected int run(WindlassClient client) throws InterruptedException {
        SourceSettings settings;
        KafkaSource source;
        try {
            RecordParser parser = fields.parser().ofFields(fields.reading());
            if (parser.tag() != null) {
                refuse("--tag, for which no window waits", "--late", "--live", "--grace", "--idle-after", "--max-hold");
            }
            settings = settings(parser.tag());
            source = new KafkaSource(settings, client, parser);
        } catch (IllegalArgumentException e) {
            throw new CommandFailure(String.valueOf(e.getMessage()), e);
        }
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            var _ = timer.scheduleAtFixedRate(() -> report(source), REPORT_SECONDS, REPORT_SECONDS, TimeUnit.SECONDS);
            KafkaOptions.Work work = () -> {
                source.run();
                report(source);
            };
            kafka.runUntilStopped(
                    work, source::stop, new KafkaMetrics(topic, settings.group(), source::stats, source::lags));
            return 0;
        }
    }

    /** Prints the totals if they have changed. */
    private synchronized void report(KafkaSource source) {
        SourceStats stats = source.stats();
        String report = stats.accepted() + " accepted, " + stats.deadLetters() + " dead letters";
        if (!report.equals(lastReport)) {
            err().println(report);
            lastReport = report;
        }
    }

    /** Reads the value of {@code --from}. */
    static OffsetSpec startAt(String where) {
        return switch (where) {
            case "earliest", "offsets" -> OffsetSpec.earliest();
            case "latest" -> OffsetSpec.latest();
            default -> OffsetSpec.forTimestamp(pastTime(where));
        };
    }

    private static SourceSettings.Late lateOf(String how) {
        return switch (how.toLowerCase(Locale.ROOT)) {
            case "reject" -> SourceSettings.Late.REJECT;
            case "restamp" -> SourceSettings.Late.RESTAMP;
            case "restamp-all" -> SourceSettings.Late.RESTAMP_ALL;
            default -> throw new IllegalArgumentException("--late takes reject, restamp or restamp-all");
        };
    }

    private static long pastTime(String text) {
        String rule = "--from takes earliest, latest or a time in the past";
        long time;
        try {
            time = Times.parseMillis(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(rule + ", and " + e.getMessage(), e);
        }
        // Negative times are refused, since Kafka takes them for special offsets, such as the end.
        if (time < 0 || time > System.currentTimeMillis()) {
            throw new IllegalArgumentException(rule + ", not " + text);
        }
        if (TimeScale.adviceOnUnlikelyMillis(time).isPresent() && !text.contains(":")) {
            throw new IllegalArgumentException(
                    rule + ", in milliseconds or RFC 3339, and " + text + " looks like seconds or a date");
        }
        return time;
    }

    private SourceSettings settings(@Nullable String tag) {
        return new SourceSettings(
                kafka.properties(),
                topic,
                Objects.requireNonNullElse(group, "windlass-" + topic + (tag == null ? "" : "-tag-" + tag)),
                Objects.requireNonNullElse(deadLetterTopic, topic + "-rejected"),
                startAt(from),
                grace,
                idleAfter,
                maxHold,
                live,
                lateOf(late),
                from.equals("offsets"));
    }
}
