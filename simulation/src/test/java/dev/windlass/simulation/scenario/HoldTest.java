package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.schema.Schema;
import dev.windlass.simulation.scenario.NeverLateTest.Failure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client keeps windows open on the wall clock. */
class HoldTest {
    private static final Duration TTL = Duration.ofMinutes(1);

    private final Scenario s = new Scenario(1);

    @Test
    void aHoldOutlastsItsCoordinatorIsNamedAndCountsAsLag() {
        holdingFrom(time -> {
            s.crash(s.cluster.process(s.clients.status().coordinator()), 1_000);
            s.world.sleep(30_000);
            assertThat(s.clients.status().blockedBy()).contains("Window " + windowOf(time), "hold 'feed'");
            assertThat(s.clients.writer().submitAt(time).accepts(time)).isTrue();

            s.clients.writer().hold("feed", time + 5_000, TTL);
            s.clients.writer().hold("feed", time, TTL);
            s.world.sleep(2_000);

            assertThat(s.clients.status().published()).isEqualTo(windowOf(time) + 4);
            WindowSummary summary = s.cluster.engine(0).summary(windowOf(time), Duration.ZERO);
            assertThat(summary.publishedAt() - summary.dueAt()).isGreaterThan(28_000);
        });
    }

    @Test
    void aHoldThatIsNotRenewedExpiresThoughCoordinatorsChange() {
        holdingFrom(time -> {
            s.world.sleep(30_000);
            s.crash(s.cluster.process(s.clients.status().coordinator()), 1_000);
            s.world.sleep(28_000);
            assertThat(s.clients.status().firstOpenWindow()).isEqualTo(windowOf(time));

            s.world.sleep(7_000);
            assertThatWindowsFollowTheClock();
        });
    }

    @Test
    void aNodeRestartsInItsTurnWithinSecondsWhileAWindowIsHeld() {
        holdingFrom(_ -> {
            s.world.sleep(5_000);
            int node = (s.clients.status().coordinator() + 1) % s.nodes;
            long start = s.world.millis();
            CompletableFuture<Void> handedOver = new CompletableFuture<>();
            s.cluster.process(node).start(() -> {
                s.cluster.engine(node).handOver(Duration.ofMinutes(1));
                handedOver.complete(null);
            });
            s.await("hand over", handedOver::isDone);
            s.crash(s.cluster.process(node), 1_000);
            s.world.sleep(2_000);
            s.clients.awaitHealth();
            s.await("take back", () -> s.clients.status().nodes().get(node).partitions() > 0);

            assertThat(s.world.millis() - start).isLessThan(10_000);
        });
    }

    /** Each is taken at another point between two writes of the lease. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300, 400})
    void aHoldLastsForAllOfItsTime(int delayMillis) {
        s.clock = ClockMode.WALL;
        s.windowMillis = 20_000;
        s.run(() -> {
            long time = s.clients.watermark().now();
            s.world.sleep(delayMillis);
            long takenAt = s.world.millis();
            s.clients.writer().hold("feed", time, TTL);
            s.world.sleep(takenAt + TTL.toMillis() - 30 - s.world.millis());

            assertThat(s.clients.status().firstOpenWindow()).isEqualTo(windowOf(time));
        });
    }

    @Test
    void anOutageDoesNotUseAHoldUp() {
        holdingFrom(time -> {
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 120_000));
            s.world.sleep(160_000);

            assertThat(s.clients.writer().submitAt(time).accepts(time)).isTrue();
        });
    }

    @ParameterizedTest
    @EnumSource
    void theShortestHoldThatIsRenewedOutlastsAFailureOfTheCoordinator(Failure failure) {
        holdingFrom(time -> {
            int coordinator = s.clients.status().coordinator();
            int other = (coordinator + 1) % s.nodes;
            s.world.after(20_900_000, () -> failure.strike.accept(s, coordinator));
            for (int second = 0; second < 40; second++) {
                s.world.start(() -> s.clients.newSlowestWriter(other).hold("feed", time, Duration.ofSeconds(5)));
                s.world.sleep(1_000);
            }

            assertThat(s.clients.writer().submitAt(time).accepts(time)).isTrue();
        });
    }

    @Test
    void theEarliestHoldCountsUntilItIsReleased() {
        holdingFrom(time -> {
            s.clients.writer().hold("other", time + 3_000, TTL);
            s.world.sleep(10_000);
            assertThat(s.clients.status().firstOpenWindow()).isEqualTo(windowOf(time));

            s.clients.writer().releaseHold("feed");
            s.world.sleep(1_000);
            assertThat(s.clients.status().firstOpenWindow()).isEqualTo(windowOf(time) + 3);

            s.clients.writer().releaseHold("other");
            s.world.sleep(1_000);
            assertThatWindowsFollowTheClock();
        });
    }

    @Test
    void thePartsOfAHoldMoveSeparatelyAndAreReleasedTogether() {
        holdingFrom(time -> {
            s.clients.writer().hold("feed.slow", time + 2_000, TTL);
            s.clients.writer().hold("feed.fast", time + 4_000, TTL);
            s.clients.writer().hold("feed", time + 3_000, TTL);
            s.clients.writer().hold("feeder", time + 6_000, TTL);
            s.world.sleep(10_000);
            assertThat(s.clients.status().firstOpenWindow()).isEqualTo(windowOf(time) + 2);

            s.clients.writer().releaseHold("feed");
            s.world.sleep(1_000);
            assertThat(s.clients.status().firstOpenWindow()).isEqualTo(windowOf(time) + 6);
        });
    }

    @Test
    void aHoldCountsWhileANewClusterStillWaitsForNodes() {
        s.clock = ClockMode.WALL;
        s.runFromTheStart(() -> {
            s.crash(s.cluster.process(4), 20_000);
            s.world.sleep(1_000);
            long time = s.clients.watermark().now();
            s.clients.writer().hold("feed", time, TTL);
            assertThat(s.clients.status().epoch()).isZero();

            s.world.sleep(10_000);
            assertThat(s.clients.writer().submitAt(time).accepts(time)).isTrue();
        });
    }

    @Test
    void beyondAHundredHoldsAShortOneCountsUntilItExpires() {
        holdingFrom(time -> {
            for (int sender = 1; sender < 400; sender++) {
                s.clients.writer().hold("sender-" + sender, time + (500 - sender) * 1_000L, Duration.ofSeconds(30));
            }
            s.clients.writer().hold("last", time, Duration.ofSeconds(30));
            s.clients.writer().releaseHold("feed");
            s.world.sleep(28_000);
            assertThat(s.clients.status().firstOpenWindow()).isEqualTo(windowOf(time));

            s.world.sleep(4_000);
            assertThatWindowsFollowTheClock();
        });
    }

    /** Those beyond the hundredth had one name. */
    @Test
    void theHoldsThatRelease040HasLeftInTheControlRecordGoOn() {
        s.clock = ClockMode.WALL;
        s.run(() -> {
            long window = windowOf(s.clients.watermark().now()) + 2;
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 5_000));
            s.world.sleep(1_000);
            String holds = """
                    holds {
                      all { name: "feed" first_open: %d left_millis: 600000 }
                      all { name: "of further senders" first_open: %d left_millis: 20000 }
                      all { name: "of further senders" first_open: %d left_millis: 30000 }
                    }""".formatted(window, window + 2, window + 4);
            s.cluster.site().metadata().rewrite("control", stored -> withFields(stored, holds));
            s.world.sleep(25_000);
            assertThat(s.clients.status().firstOpenWindow()).isEqualTo(window);

            s.clients.writer().releaseHold("feed");
            s.crash(s.cluster.process(s.clients.status().coordinator()), 1_000);
            s.world.sleep(10_000);
            assertThat(s.clients.status().firstOpenWindow()).isEqualTo(window + 2);

            s.world.sleep(30_000);
            assertThatWindowsFollowTheClock();
        });
    }

    private static byte[] withFields(byte[] stored, String text) {
        try {
            DynamicMessage.Builder control = DynamicMessage.newBuilder(Schema.CURRENT.message("Control"))
                    .mergeFrom(stored, 1, stored.length - 1);
            TextFormat.merge(text, control);
            return ByteString.copyFrom(stored, 0, 1)
                    .concat(control.build().toByteString())
                    .toByteArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void holdingFrom(LongConsumer script) {
        s.clock = ClockMode.WALL;
        s.run(() -> {
            long time = s.clients.watermark().now();
            s.clients.writer().hold("feed", time, TTL);
            script.accept(time);
        });
    }

    private void assertThatWindowsFollowTheClock() {
        assertThat(s.clients.status().firstOpenWindow())
                .isGreaterThanOrEqualTo(windowOf(s.clients.watermark().now()) - 2);
    }

    private long windowOf(long time) {
        return s.cluster.settings().windowOf(time);
    }
}
