package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.tags.TagRows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.Submission;
import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.WriterTerms;
import dev.windlass.simulation.check.Writer;
import dev.windlass.simulation.workload.RetractedLinks;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.workload.Workload;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** Whose old batches are taken for the head of a plain sender's queue while a node is dead. No client calls that node. */
class FalseQueuesTest {
    private static final int VICTIM = 4;
    private static final String LAG = "the lag that one dead node causes";

    private final Scenario s = new Scenario(1);
    private Workload workload = new Sums(40, 1, 2, false);
    private int writers;

    @Test
    void writersThatSendThePresentAddNothingToTheCostOfADeadNode() {
        assertUsualLagBeside(client -> sendAsNewWriter(client, _ -> now()));
    }

    /** Each has ended before the next begins, so no mark keeps the window open. */
    @Test
    void norDoWritersThatSendIntoTheFirstOpenWindow() {
        assertUsualLagBeside(client -> sendAsNewWriter(client, s.cluster.settings()::startOf));
    }

    @Test
    void norDoesASenderWhoseRecordsAreAllRestamped() {
        assertUsualLagBeside(client -> {
            client.restampLate();
            client.submitAt(now() - 3_600_000);
        });
    }

    /** A retraction is dated in the first open window, however far behind that is, and must not be taken for a sender's queue. */
    @Test
    void norDoRetractions() {
        RetractedLinks links = new RetractedLinks(24, 0, Map.of());
        workload = links;
        RetractionRows names = new RetractionRows();
        names.addAccount(AccountId.of(1));
        assertUsualLagBeside(client -> client.submitInOrder(links.retraction(names, null)));
    }

    /**
     * A change of tags is dated at the start of the present window. In a long window that time is old, and must not be taken for a
     * sender's queue.
     */
    @Test
    void aChangeOfTagsAfterAnOutageKeepsNoWindowOpen() {
        workload = new RetractedLinks(24, 0, Map.of());
        s.windowMillis = 10_000;
        run(() -> {
            s.cluster.nodes().forEach(s.cluster::crash);
            s.world.sleep(60_000);
            s.cluster.nodes().forEach(s.cluster::start);
            Rows change = TagRows.of("fraud", true, AccountIds.of(AccountId.of(1)));
            long window = s.cluster.settings().windowOf(now()) + 3;
            while (now() < s.cluster.settings().startOf(window + 2)) {
                Submission tag = Submission.ordered("tag-" + now(), 1, change, new byte[0]);
                BackupTest.call(s, node -> node.submit(tag));
                s.world.sleep(700);
            }
            s.clients.publish(window);

            WindowSummary summary = s.cluster.engine(0).summary(window, Duration.ofSeconds(5));
            assertThat(summary.publishedAt() - summary.dueAt()).isLessThan(1_000);
        });
    }

    /** Such batches are plain, so a name alone must not excuse a batch. */
    @Test
    void aQueueIsWaitedForBehindABatchThatNamesAWriterWhichHasEnded() {
        run(() -> {
            Writer client = s.clients.writer();
            client.leaveOut(Set.of(1, 2, 3, VICTIM));
            sendAsNewWriter(client, _ -> now());
            s.cluster.crash(VICTIM);
            s.world.sleep(15_000);
            long end = s.cluster.settings().startOf(s.cluster.settings().windowOf(now()) + 2);
            s.world.sleep(end + 2_000 - now());
            assertThat(client.submitAt(end - 2).accepts(end - 2)).isTrue();
            s.world.sleep(1_000);

            assertThat(client.submitAt(end - 1).accepts(end - 1))
                    .as("the queued record is accepted")
                    .isTrue();
        });
    }

    private void sendAsNewWriter(Writer client, LongUnaryOperator timeByPromisedWindow) {
        String name = "writer-" + writers++;
        long promised = client.mark(name, 0, WriterTerms.UNCHANGED).promisedFromWindow();
        client.sayWriter(name);
        client.submitAt(timeByPromisedWindow.applyAsLong(promised));
        client.endWriter(name);
    }

    private void assertUsualLagBeside(Consumer<Writer> send) {
        run(() -> {
            Writer client = s.clients.writer();
            client.leaveOut(Set.of(VICTIM));
            long window = s.cluster.settings().windowOf(now());
            s.cluster.crash(VICTIM);
            long until = now() + 30_000;
            while (now() < until) {
                send.accept(client);
                s.world.sleep(700);
            }
            s.clients.publish(window);

            WindowSummary summary = s.cluster.engine(0).summary(window, Duration.ofSeconds(5));
            assertThat(summary.publishedAt() - summary.dueAt()).as(LAG).isLessThan(17_000);
        });
    }

    private void run(Runnable script) {
        s.clock = ClockMode.WALL;
        s.grace = Duration.ZERO;
        s.workload = workload;
        s.run(() -> {
            s.world.sleep(5_000);
            script.run();
        });
    }

    private long now() {
        return s.clients.watermark().now();
    }
}
