package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Finish;
import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.removal.Retraction;
import dev.windlass.components.contraction.removal.RetractionId;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.removal.Seen;
import dev.windlass.components.contraction.removal.Summary;
import dev.windlass.components.contraction.tags.TagRows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.link.RowType;
import dev.windlass.components.testing.BindingOracle;
import dev.windlass.components.testing.Harness;
import dev.windlass.components.testing.Oracle;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.local.WindowRun;
import dev.windlass.engine.loop.PassHeadroom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.util.introspection.FieldSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs windows of links, tags and retractions through the job, and works out by the rules what each must hold. It uses one thread, since
 * even the window in which a retraction is applied follows from counts.
 */
final class RetractingRun implements AutoCloseable {
    static final long WINDOW_MILLIS = 60_000;
    static final String TAG = "fraud";

    /** The right answer for a window. {@code links} has the remaining links that bind. */
    record Truth(
            Set<Link> links,
            Map<AccountId, Oracle.Component> rings,
            Set<AccountId> tagged,
            Map<AccountId, Long> full) {}

    /**
     * A retraction that the test has sent. If it is an expiry that forgets accounts, {@code expires} has the links that it is the
     * first to remove.
     */
    private record Sent(RetractionId id, Set<AccountId> accounts, Set<Link> removes, Set<Link> expires) {}

    final LocalRunner runner;
    final List<Link> links = new ArrayList<>();
    /** What the job has logged about checks that failed without stopping it. None may be left at the end. */
    final List<String> alarms = new ArrayList<>();

    private final BindingOracle binding;
    private final List<Sent> sent = new ArrayList<>();
    private final Map<RetractionId, Integer> appliedIn = new HashMap<>();
    private final Set<AccountId> forgotten = new HashSet<>();
    private final List<Runnable> atClose = new ArrayList<>();
    private final List<Truth> truths = new ArrayList<>();
    private final Set<AccountId> tagged = new HashSet<>();
    private final List<Rows> batches = new ArrayList<>();

    private final SortedMap<Long, List<Rows>> backlog = new TreeMap<>();
    private final List<Supplier<Truth>> backlogTruths = new ArrayList<>();

    RetractingRun(Job job, LocalRunner.Options options) {
        this(JobPlan.of(job, Map.of()), options);
    }

    RetractingRun(Job job, BindingOracle binding, LocalRunner.Options options) {
        this(JobPlan.of(job, binding.parameters()), binding, options);
    }

    RetractingRun(JobPlan plan, LocalRunner.Options options) {
        this(plan, new BindingOracle(List.of(), Map.of(), WINDOW_MILLIS), options);
    }

    RetractingRun(JobPlan plan, BindingOracle binding, LocalRunner.Options options) {
        this.binding = binding;
        LoopWatcher listener = new LoopWatcher() {
            @Override
            public void afterFinish(LoopContext context, Finish finish) {}

            @Override
            public void afterLog(String line) {
                if (line.startsWith("A check has failed")) {
                    alarms.add(line);
                }
            }
        };
        runner = new LocalRunner(listener.watching(plan), options.withThreads(Harness.REPEATABLE.threads()));
    }

    /** Returns the open window. */
    int window() {
        return truths.size() + backlog.size();
    }

    Truth truth(int window) {
        return window < 0 ? new Truth(Set.of(), Map.of(), Set.of(), Map.of()) : truths.get(window);
    }

    void link(long src, long dst) {
        link(List.of(new Link(
                AccountId.of(src), AccountId.of(dst), window() * WINDOW_MILLIS + links.size() % WINDOW_MILLIS, "")));
    }

    void link(List<Link> more) {
        Rows rows = new Rows(LinkRows.WIDTH);
        more.forEach(link -> Link.FORMAT.write(link, rows));
        links.addAll(more);
        batches.add(rows);
    }

    void tag(AccountId account, boolean added) {
        var _ = added ? tagged.add(account) : tagged.remove(account);
        batches.add(TagRows.of(TAG, added, AccountIds.of(account)));
    }

    void retractAccount(AccountId account) {
        RetractionRows rows = new RetractionRows();
        rows.addAccount(account);
        send(
                rows,
                rows.summary(null, ""),
                Set.of(account),
                () -> link -> link.src().equals(account) || link.dst().equals(account));
    }

    void retractAccounts(List<AccountId> accounts) {
        retractAccounts(accounts, null);
    }

    /** Like {@link #retractPairWithEmptyRange}, for accounts. */
    void retractAccountsWithEmptyRange(List<AccountId> accounts) {
        retractAccounts(accounts, Seen.of(0, 0, null));
    }

    private void retractAccounts(List<AccountId> accounts, @Nullable Seen seen) {
        RetractionRows rows = new RetractionRows();
        accounts.forEach(rows::addAccount);
        Set<AccountId> named = Set.copyOf(accounts);
        send(
                rows,
                rows.summary(seen, ""),
                named,
                () -> link -> named.contains(link.src()) || named.contains(link.dst()));
    }

    void retractPair(AccountId one, AccountId other, @Nullable String kind) {
        RetractionRows rows = new RetractionRows();
        rows.addPair(one, other, kind);
        send(
                rows,
                rows.summary(null, ""),
                Set.of(),
                () -> link ->
                        distinct(link).equals(distinct(new Link(one, other, 0, kind == null ? link.kind() : kind))));
    }

    /** Retracts, in one request, a kind that was never sent for the pair of each of these links. That only makes work. */
    void retractUnsentKind(List<Link> pairs) {
        RetractionRows rows = new RetractionRows();
        pairs.forEach(pair -> rows.addPair(pair.src(), pair.dst(), "never sent"));
        send(rows, rows.summary(null, ""), Set.of(), () -> _ -> false);
    }

    /** Retracts a pair together with a range of time that matches nothing, which makes the cluster treat it as a retraction by time. */
    void retractPairWithEmptyRange(AccountId one, AccountId other) {
        RetractionRows rows = new RetractionRows();
        rows.addPair(one, other, null);
        send(
                rows,
                rows.summary(Seen.of(0, 0, null), ""),
                Set.of(),
                () -> link -> distinct(link).equals(distinct(new Link(one, other, 0, link.kind()))));
    }

    void retractSeen(long from, long to) {
        retractSeen(Seen.of(from, to, null), Summary.Origin.REQUEST);
    }

    /**
     * Adds the retraction that {@code --expire} would make in the open window. Call it after that window's other retractions, as the
     * oracle expects.
     */
    void expire(@Nullable String kind, long ageMillis, boolean forgets) {
        retractSeen(
                Seen.of(0, (window() + 1) * WINDOW_MILLIS - ageMillis, kind),
                forgets ? Summary.Origin.FORGETTING_EXPIRY : Summary.Origin.EXPIRY);
    }

    private void retractSeen(Seen seen, Summary.Origin origin) {
        send(new RetractionRows(), new Summary(0, 0, seen, "", origin), Set.of(), () -> {
            Set<Link> removed =
                    sent.stream().flatMap(earlier -> earlier.removes.stream()).collect(Collectors.toSet());
            Set<Link> spared = links.stream()
                    .filter(link -> (link.time() < seen.from() || link.time() >= seen.to()) && !removed.contains(link))
                    .map(RetractingRun::distinct)
                    .collect(Collectors.toSet());
            return link -> seen.others() != seen.kinds().contains(link.kind()) && !spared.contains(distinct(link));
        });
    }

    /** Runs the open window in so many passes, of which some may have no input. */
    WindowRun close(int passes) {
        int window = window();
        WindowRun run = runner.runInPasses(
                window,
                IntStream.range(0, passes)
                        .mapToObj(pass -> List.copyOf(
                                batches.subList(batches.size() * pass / passes, batches.size() * (pass + 1) / passes)))
                        .toList(),
                batch -> RowType.linksOf(batch).isEmpty());
        truths.add(endWindow().get());
        return run;
    }

    /** Closes the open window, and leaves it for {@link #catchUp}. */
    void fallBehind() {
        List<Rows> input = List.copyOf(batches);
        backlogTruths.add(endWindow());
        backlog.put((long) window(), input);
    }

    List<WindowRun> catchUp() {
        List<WindowRun> runs =
                runner.runBacklog(backlog, batch -> RowType.linksOf(batch).isEmpty());
        backlogTruths.forEach(truth -> truths.add(truth.get()));
        backlogTruths.clear();
        backlog.clear();
        return runs;
    }

    /** Ends the open window, and returns its expected results, which can be fetched once the window has run. */
    private Supplier<Truth> endWindow() {
        int window = window();
        batches.clear();
        atClose.forEach(Runnable::run);
        atClose.clear();
        List<Link> linksThen = List.copyOf(links);
        List<Sent> sentThen = List.copyOf(sent);
        Set<AccountId> taggedThen = Set.copyOf(tagged);
        return () -> truthOf(window, linksThen, sentThen, taggedThen);
    }

    private Truth truthOf(int window, List<Link> links, List<Sent> sent, Set<AccountId> tagged) {
        Set<Link> left = new HashSet<>(links);
        Set<AccountId> retracted = new HashSet<>();
        sent.stream().filter(each -> isApplied(each, window)).forEach(each -> {
            left.removeAll(each.removes);
            retracted.addAll(each.accounts);
            if (appliedIn.computeIfAbsent(each.id, _ -> window) == window) {
                each.expires.forEach(link -> forgotten.addAll(List.of(link.src(), link.dst())));
            }
        });
        left.forEach(link -> List.of(link.src(), link.dst()).forEach(forgotten::remove));
        Set<AccountId> existing = links.stream()
                .flatMap(link -> Stream.of(link.src(), link.dst())
                        .filter(account ->
                                left.contains(link) || !(retracted.contains(account) || forgotten.contains(account))))
                .collect(Collectors.toSet());
        Set<Link> bound = binding.parameters().isEmpty() ? left : binding.advance(window, left, existing);
        Oracle oracle = new Oracle();
        oracle.addAll(List.copyOf(bound));
        oracle.addAll(existing.stream()
                .map(account -> new Link(account, account, 0, ""))
                .toList());
        return new Truth(bound, oracle.components(), tagged, binding.full());
    }

    /** Gives each later pass so many supersteps for retractions. */
    void spare(int supersteps) {
        runner.setSpare(new PassHeadroom(
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                done -> Math.max(0, supersteps - done),
                /* isBehind= */ supersteps == 0));
    }

    /** Drops a partition's suspended work, as when a standby takes over. It uses reflection, since only these tests need such a call. */
    void loseHeap(int partition) {
        List<?> states = FieldSupport.extraction().fieldValue("states", List.class, runner);
        FieldSupport.extraction()
                .fieldValue("caches", Map.class, states.get(partition))
                .clear();
    }

    /** Tells whether a retraction of an account has taken effect by a window. */
    boolean wasRetractedBy(int window, AccountId account) {
        return sent.stream()
                .anyMatch(each ->
                        each.accounts.contains(account) && each.id.window() <= window && isApplied(each, window));
    }

    boolean hasPending() {
        return !sent.stream().allMatch(each -> isApplied(each, window() - 1));
    }

    @Override
    public void close() {
        runner.close();
        assertThat(alarms).isEmpty();
    }

    private boolean isApplied(Sent retraction, int window) {
        return new RetractionReader(runner.open(window))
                        .find(retraction.id)
                        .orElseThrow()
                        .stage()
                == Retraction.Stage.APPLIED;
    }

    private void send(
            RetractionRows rows, Summary summary, Set<AccountId> accounts, Supplier<Predicate<Link>> matches) {
        RetractionId id = new RetractionId(window(), batches.size());
        batches.add(rows.toRows(window() * WINDOW_MILLIS, batches.size(), summary));
        atClose.add(() -> {
            Set<Link> removes = links.stream().filter(matches.get()).collect(Collectors.toSet());
            Set<Link> expires = new HashSet<>(summary.forgets() ? removes : Set.of());
            sent.forEach(earlier -> expires.removeIf(earlier.removes::contains));
            sent.add(new Sent(id, accounts, removes, expires));
        });
    }

    private static Link distinct(Link link) {
        return link.src().compareTo(link.dst()) < 0
                ? new Link(link.src(), link.dst(), 0, link.kind())
                : new Link(link.dst(), link.src(), 0, link.kind());
    }
}
