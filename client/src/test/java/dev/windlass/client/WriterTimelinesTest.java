package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the timelines that the Python package's writer is tested with too. Their file explains the steps. */
class WriterTimelinesTest {
    private static final long START = 1_000_000_000;
    private static final long LOOK_MILLIS = 10;

    private long now = START;
    private long queue = START;
    private long highestMark = Long.MIN_VALUE;
    private final Progress progress = new Progress(() -> now, Duration.ofMinutes(10));
    private final ReplayProgress replay = new ReplayProgress(() -> now, () -> {});
    private final Map<String, ExecutorService> threads = new HashMap<>();
    private final Map<String, Progress.Entry> entries = new HashMap<>();

    /** What ends each thread's call, given whether it was answered. */
    private final Map<String, Consumer<Boolean>> ends = new HashMap<>();

    static Stream<Named<List<String>>> timelines() throws IOException {
        try (InputStream file = WriterTimelinesTest.class.getResourceAsStream("/writer-timelines.txt")) {
            return Stream.of(new String(file.readAllBytes(), UTF_8).split("\n\n", -1))
                    .filter(block -> block.startsWith("timeline"))
                    .map(block -> block.lines().toList())
                    .map(lines -> Named.of(lines.getFirst(), lines));
        }
    }

    @AfterEach
    void endThreads() {
        threads.values().forEach(ExecutorService::close);
    }

    @ParameterizedTest
    @MethodSource("timelines")
    void theMarkKeepsItsBounds(List<String> steps) {
        steps.forEach(this::run);
    }

    private void run(String step) {
        String[] words = step.strip().split(" ", -1);
        switch (words[0]) {
            case "timeline" ->
                progress.learn(new Progress.Timing(0, Long.parseLong(words[1]), Long.parseLong(words[2])));
            case "repeat" -> {
                for (int left = Integer.parseInt(words[1].replace(":", "")); left > 0; left--) {
                    Stream.of(step.split(":", -1)[1].split(";", -1)).forEach(this::run);
                }
            }
            case "wait" -> pass(Long.parseLong(words[1]));
            case "pause" -> now += Long.parseLong(words[1]);
            case "next" -> queue += Long.parseLong(words[1]);
            case "hand" -> hand(words[1]);
            case "send" ->
                send(
                        words[1],
                        Arrays.stream(words).skip(2).mapToLong(this::time).toArray());
            case "call" -> {
                Runnable end = progress.beginOtherCall();
                ends.put(words[1], _ -> end.run());
            }
            case "verdict", "reply", "give-up" ->
                Objects.requireNonNull(ends.remove(words[1])).accept(!words[0].equals("give-up"));
            case "replaying", "live" -> replay.learn(words[0].equals("replaying"));
            case "sent-until" -> replay.noteSentUntil(time(words[1]));
            case "caught-up" -> replay.noteCaughtUp();
            case "ended" -> replay.noteEnded();
            case "mark" ->
                assertThat(highestMark).as("%s at %d", step, now - START).isBetween(time(words[1]), time(words[2]));
            default -> throw new IllegalArgumentException(step);
        }
    }

    private long time(String text) {
        String added = text.replaceFirst("now|queue", "");
        long base = text.startsWith("now") ? now : text.startsWith("queue") ? queue : START;
        return base + (added.isEmpty() ? 0 : Long.parseLong(added));
    }

    private void hand(String thread) {
        entries.computeIfAbsent(
                thread,
                _ -> CompletableFuture.supplyAsync(progress::begin, threadOf(thread))
                        .join());
    }

    private void send(String thread, long[] times) {
        hand(thread);
        Progress.Entry entry = Objects.requireNonNull(entries.remove(thread));
        CompletableFuture.runAsync(() -> progress.send(entry, () -> LongStream.of(times)), threadOf(thread))
                .join();
        Consumer<Boolean> endInReplay = replay.beginBatch(() -> LongStream.of(times), progress.timing());
        ends.put(thread, endInReplay.andThen(hasVerdict -> {
            if (!hasVerdict) {
                progress.noteUnanswered(entry);
            }
            progress.end(entry);
        }));
    }

    private ExecutorService threadOf(String name) {
        return threads.computeIfAbsent(name, _ -> Executors.newSingleThreadExecutor());
    }

    private void pass(long millis) {
        for (long end = now + millis; now < end; ) {
            now = Math.min(end, now + LOOK_MILLIS);
            progress.expectLook(now + LOOK_MILLIS);
            highestMark = Math.max(highestMark, replay.isBehind() ? replay.sentUntil() : progress.mark());
        }
    }
}
