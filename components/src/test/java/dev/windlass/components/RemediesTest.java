package dev.windlass.components;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Channel;
import dev.windlass.api.Declaration;
import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.propagation.Propagation;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.local.WindowRun;
import dev.windlass.traffic.Link;
import dev.windlass.traffic.Traffic;
import dev.windlass.traffic.TrafficWindow;
import dev.windlass.traffic.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Counts what hubs and bridges cost, with each remedy and without it. With {@code -Dlinks=24000000 -Dworkers=200} it
 * prints the figures for a full-size window.
 */
class RemediesTest {
    private static final int LINKS = Integer.getInteger("links", 240_000);
    private static final int WORKERS = Integer.getInteger("workers", 40);

    @Test
    void aHubBurdensNoWorkerOfPropagation() {
        assertThat(busiestOverMedian("propagation", new Propagation())).isLessThan(1.5);
        assertThat(busiestOverMedian("propagation without mirrors", Propagation.withoutHubRemedy()))
                .isGreaterThan(1.5);
    }

    @Test
    void aHubBurdensNoWorkerOfContraction() {
        assertThat(busiestOverMedian("contraction", new Contraction())).isLessThan(1.5);
        assertThat(busiestOverMedian("contraction without local trees", Contraction.withoutHubRemedy()))
                .isGreaterThan(1.5);
    }

    @Test
    void combiningSavesMessagesWhenPropagationCrossesABridge() {
        JobPlan combining = plan(new Propagation());
        List<Declaration> plain = combining.declarations().stream()
                .map(part -> part instanceof Channel channel
                        ? new Channel(channel.name(), channel.width(), channel.routing(), null)
                        : part)
                .toList();

        assertThat(bridgeMessages("propagation", combining, LINKS / 4))
                .isLessThan(bridgeMessages(
                        "propagation without combining",
                        new JobPlan(combining.input(), combining.stages(), plain),
                        LINKS / 4));
    }

    @Test
    void aBridgeCostsContractionAHandfulOfMessagesWhateverItJoins() {
        assertThat(bridgeMessages("contraction", plan(new Contraction()), 100)).isLessThan(30);
        assertThat(bridgeMessages("contraction", plan(new Contraction()), LINKS / 4))
                .isLessThan(30);
    }

    /** Returns the worse of two windows, each with a new hub. In the second, a giant's root is busy too. */
    private static double busiestOverMedian(String name, Job job) {
        Traffic traffic = Workload.HUB.traffic(1, 2, LINKS);
        double worst = 0;
        try (LocalRunner runner = runner(plan(job))) {
            for (int number = 0; number < 2; number++) {
                TrafficWindow window = traffic.windows().get(number);
                List<Rows> batches = emptyBatches();
                for (int index = 0; index < window.links(); index++) {
                    long link = window.link(index);
                    LinkRows.add(
                            batches.get((int) ((long) index * WORKERS / window.links())),
                            traffic.ids().id(Link.src(link)),
                            traffic.ids().id(Link.dst(link)),
                            number);
                }
                long[] work = runner.run(number, batches).workByPartition();
                Arrays.sort(work);
                worst = Math.max(worst, (double) work[WORKERS - 1] / work[WORKERS / 2]);
            }
        }
        System.out.printf("%s: the busiest worker does %.2f times the median's work%n", name, worst);
        return worst;
    }

    /** Builds two giants with two links for each account, and returns the messages of the one link that joins them. */
    private static long bridgeMessages(String name, JobPlan job, int accounts) {
        SplittableRandom random = new SplittableRandom(1);
        List<Rows> giants = emptyBatches();
        for (int link = 4; link < 4 * accounts; link++) {
            long sign = link % 2 == 0 ? 1 : -1;
            LinkRows.add(giants.get(link % WORKERS), sign * (1 + link / 4), sign * (1 + random.nextInt(link / 4)), 0);
        }
        List<Rows> bridge = emptyBatches();
        LinkRows.add(bridge.getFirst(), accounts, -accounts, 1);
        try (LocalRunner runner = runner(job)) {
            runner.run(0, giants);
            WindowRun run = runner.run(1, bridge);
            System.out.printf(
                    "%s: joining two giants of %,d takes %,d messages in %d supersteps%n",
                    name, accounts, run.messages(), run.supersteps());
            return run.messages();
        }
    }

    private static List<Rows> emptyBatches() {
        List<Rows> batches = new ArrayList<>();
        while (batches.size() < WORKERS) {
            batches.add(new Rows(LinkRows.WIDTH));
        }
        return batches;
    }

    private static JobPlan plan(Job job) {
        return JobPlan.of(job, Map.of());
    }

    /** With one thread, what is combined does not depend on the scheduler. */
    private static LocalRunner runner(JobPlan job) {
        return new LocalRunner(
                job, LocalRunner.Options.defaults().withPartitions(WORKERS).withThreads(1));
    }
}
