package dev.windlass.components.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.read.ComponentsReader;
import dev.windlass.components.read.Labels;
import dev.windlass.components.testing.Oracle.Component;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.local.WindowRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Runs windows 0, 1, 2 and so on through a job and through the {@link Oracle}, and remembers what each should read. */
public final class Harness implements AutoCloseable {
    /**
     * For any test that counts. With several threads the order of messages is up to the scheduler. It decides the accounts' slots, so the
     * shape of the trees, and with that all costs.
     */
    public static final LocalRunner.Options REPEATABLE =
            LocalRunner.Options.defaults().withThreads(1);

    private static final AccountId UNSEEN = AccountId.parse("never linked");

    private final LocalRunner runner;
    private final Function<PublishedWindow, ComponentsReader> readers;
    private final int partitions;
    private final Oracle oracle = new Oracle();
    private final List<Map<AccountId, Component>> expected = new ArrayList<>();

    public Harness(ComponentsJob job, int partitions) {
        this(job, job::reader, partitions, false);
    }

    public Harness(Job job, Function<PublishedWindow, ComponentsReader> readers, int partitions, boolean restore) {
        this(job, readers, REPEATABLE.withPartitions(partitions).withRestoreAtEverySuperstep(restore));
    }

    public Harness(Job job, Function<PublishedWindow, ComponentsReader> readers, LocalRunner.Options options) {
        this.readers = readers;
        this.partitions = options.partitions();
        this.runner = new LocalRunner(JobPlan.of(job, Map.of()), options);
    }

    public WindowRun run(List<Link> links) {
        return runInPasses(links, 1);
    }

    public WindowRun runInPasses(List<Link> links, int passes) {
        List<List<Rows>> input = new ArrayList<>();
        for (int pass = 0; pass < passes; pass++) {
            List<Link> part = links.subList(links.size() * pass / passes, links.size() * (pass + 1) / passes);
            input.add(deal(part));
        }
        WindowRun run = runner.runInPasses(expected.size(), input);
        oracle.addAll(links);
        expected.add(oracle.components());
        return run;
    }

    /** Deals the links out in turn, so that neighbouring ones never share a batch. Few links leave partitions idle. */
    private List<Rows> deal(List<Link> links) {
        int batchCount = Math.min(2 * partitions, Math.ceilDiv(links.size(), 8));
        List<Rows> batches = new ArrayList<>();
        for (int index = 0; index < links.size(); index++) {
            if (index < batchCount) {
                batches.add(new Rows(LinkRows.WIDTH));
            }
            Link.FORMAT.write(inWindow(links.get(index)), batches.get(index % batchCount));
        }
        return batches;
    }

    /** The time 0 stands for the start of the window that is next. */
    private Link inWindow(Link link) {
        return link.time() == 0 ? new Link(link.src(), link.dst(), expected.size() * 60_000L, link.kind()) : link;
    }

    public PublishedWindow open(int window) {
        return runner.open(window);
    }

    public ComponentsReader reader(int window) {
        return readers.apply(runner.open(window));
    }

    public Map<AccountId, Component> expected(int window) {
        return window < 0 ? Map.of() : expected.get(window);
    }

    /** Checks a window's totals, its export in parts, and a lookup of every account that any window has seen. */
    public void assertExact(int window) {
        ComponentsReader reader = reader(window);
        Map<AccountId, Component> components = expected(window);
        assertThat(reader.accounts()).isEqualTo(components.size());
        assertThat(reader.components())
                .isEqualTo(components.values().stream().distinct().count());

        Map<AccountId, Component> exported = new HashMap<>();
        int parts = 1 + window % 3;
        for (int part = 0; part < parts; part++) {
            collect(reader.labels(part, parts), exported);
        }
        assertThat(exported).isEqualTo(components);

        List<AccountId> asked = new ArrayList<>(expected.getLast().keySet());
        asked.add(asked.size() / 2, UNSEEN);
        asked.add(asked.getFirst());
        Labels found = reader.lookup(AccountIds.of(asked.toArray(AccountId[]::new)));
        for (int index = 0; index < asked.size(); index++) {
            assertThat(found.sizes()[index] == 0 ? null : component(found, index))
                    .isEqualTo(components.get(asked.get(index)));
        }
    }

    /** Checks that the busiest partition did at most 1.5 times the work of the median one. */
    public static void assertBalanced(WindowRun run) {
        long[] work = run.workByPartition().clone();
        Arrays.sort(work);
        assertThat(work[work.length - 1]).isLessThanOrEqualTo(work[work.length / 2] * 3 / 2);
    }

    /** Adds the rows of some pages to a map, and checks that none comes twice. */
    public static void collect(Iterator<Labels> pages, Map<AccountId, Component> into) {
        pages.forEachRemaining(page -> {
            for (int index = 0; index < page.sizes().length; index++) {
                assertThat(into.put(page.accounts().get(index), component(page, index)))
                        .isNull();
            }
        });
    }

    private static Component component(Labels labels, int index) {
        return new Component(labels.labels().get(index), labels.sizes()[index]);
    }

    @Override
    public void close() {
        runner.close();
    }
}
