package dev.windlass.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Finish;
import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.api.unstable.CoveringInput;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.contraction.removal.Expiry;
import dev.windlass.components.contraction.removal.Retraction;
import dev.windlass.components.contraction.removal.RetractionId;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.removal.Seen;
import dev.windlass.components.contraction.removal.Summary;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.link.RowType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Components and own links while clients retract accounts, pairs and ranges of time, and links expire. The cluster chooses the window in
 * which each retraction takes effect, so the model takes that from the first read that shows it. One instance serves one run.
 */
public final class RetractedLinks implements Workload {
    private static final List<String> KINDS = List.of("", "", "card", "device");
    private static final int LISTED_ACCOUNTS = 12;
    private static final int RECENT_LINKS = 200;

    private final int accounts;
    private final int remainderEdges;
    private final Map<String, String> parameters;
    private final List<Link> sent = new ArrayList<>();
    private final Map<RetractionId, Long> windows = new HashMap<>();
    private final Map<RetractionId, Summary> expiries = new LinkedHashMap<>();
    private final Set<Long> beforeMoves = new HashSet<>();
    private Effort effort = Effort.DEFAULT;
    private BindingModel.Rules rules = BindingModel.Rules.NONE;
    private boolean readsPaths;
    private int mostForgotten;
    private long serials = 1_000;

    /** For {@code remainderEdges} see {@link JoiningLinks}. */
    public RetractedLinks(int accounts, int remainderEdges, Map<String, String> parameters) {
        this.accounts = accounts;
        this.remainderEdges = remainderEdges;
        this.parameters = parameters;
    }

    /** Lowers the limits on effort, so that small graphs need rebuilds too. */
    public RetractedLinks with(Effort lower) {
        effort = lower;
        return this;
    }

    /** Makes each read also fetch some paths and a history, and returns this workload. */
    public RetractedLinks withPaths() {
        readsPaths = true;
        return this;
    }

    /** Returns a workload with caps, or in which only some kinds bind. The seed decides those rules and all sizes. */
    public static RetractedLinks withBindingRules(long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        var workload = new RetractedLinks(
                random.nextBoolean() ? 30 : 200,
                random.nextInt(3) == 0 ? 16_384 : random.nextInt(2, 20),
                random.nextInt(4) == 0 ? Map.of("expire", "card=3000,=6000", "expire-every", "2000") : Map.of());
        workload.rules = BindingModel.Rules.draw(random);
        return random.nextBoolean()
                ? workload
                : workload.with(new Effort(Effort.LEAST_SMALL_RING, random.nextBoolean() ? 60 : 400, 200));
    }

    /** Returns a workload whose links soon expire, and whose accounts are forgotten with their last link. The seed decides all else. */
    public static RetractedLinks forgetting(long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        var workload = new RetractedLinks(
                random.nextBoolean() ? 200 : 600,
                random.nextInt(3) == 0 ? 16_384 : random.nextInt(2, 20),
                Map.of(Expiry.AGES, "card=1500,%2A=3000", Expiry.EVERY, "2000", Expiry.FORGETS, "true"));
        workload.rules = random.nextBoolean() ? BindingModel.Rules.draw(random) : BindingModel.Rules.NONE;
        return switch (random.nextInt(3)) {
            case 0 -> workload;
            case 1 -> workload.with(new Effort(Effort.LEAST_SMALL_RING, 60, 200));
            default -> workload.with(new Effort(Effort.LEAST_SMALL_RING, 10_000, 60).preparing(4, 10_000));
        };
    }

    @Override
    public JobPlan plan() {
        Map<String, String> all = new TreeMap<>(parameters);
        all.putAll(rules.parameters());
        return JobPlan.of(Contraction.withRemainder(remainderEdges).with(effort), all);
    }

    /** The first two accounts are hubs, one of which holds the label. Other links are between near accounts, and make chains and cycles. */
    @Override
    public void addRecord(Rows batch, long time, RandomGenerator random) {
        int dst = random.nextInt(accounts);
        int src = random.nextInt(3) == 0 ? random.nextInt(2) : (dst + random.nextInt(3)) % accounts;
        sent.add(new Link(idOf(src), idOf(dst), time, anyKind(random)));
        Link.FORMAT.write(sent.getLast(), batch);
    }

    @Override
    public List<Function<RandomGenerator, Rows>> orderedSenders() {
        return List.of(this::anyRetraction);
    }

    @Override
    public Optional<CoveringInput.Cover> coverOf(Rows retraction) {
        Request request = new Request(new RetractionId(0, 0), RetractionRows.summaryIn(retraction, 0));
        IntStream.range(1, retraction.size()).forEach(row -> request.addName(retraction, row));
        return Optional.of((records, row) -> {
            Link link = Link.FORMAT.read(records, row);
            return request.spans(link) || request.names(new Sighting(link, 0, List.of()));
        });
    }

    public Rows anyRetraction(RandomGenerator random) {
        RetractionRows rows = new RetractionRows();
        boolean hasSeen = random.nextInt(4) == 0;
        for (int names = hasSeen ? random.nextInt(-3, 3) : random.nextInt(8); names > 0; names--) {
            Link link = recentLink(random);
            switch (random.nextInt(6)) {
                case 0 -> rows.addAccount(random.nextBoolean() ? link.src() : idOf(random.nextInt(accounts + 3)));
                case 1, 2 -> rows.addPair(link.dst(), link.src(), null);
                default -> rows.addPair(link.src(), link.dst(), random.nextBoolean() ? link.kind() : anyKind(random));
            }
        }
        long[] times = {recentLink(random).time(), recentLink(random).time() + random.nextInt(2)};
        Arrays.sort(times);
        // Some links are sent with negative times, which no request may name.
        Arrays.setAll(times, index -> Math.max(0, times[index]));
        Seen seen =
                Seen.of(random.nextBoolean() ? 0 : times[0], times[1], random.nextBoolean() ? null : anyKind(random));
        return retraction(rows, hasSeen ? seen : null);
    }

    public Rows retraction(RetractionRows names, @Nullable Seen seen) {
        return names.toRows(0, serials++, names.summary(seen, "why ".repeat((int) (serials % 3) * 50)));
    }

    @Override
    public List<String> read(PublishedWindow window) {
        List<String> facts = new ArrayList<>(labels().read(window));
        facts.addAll(OwnLinks.read(window, listed()));
        if (isRestricted()) {
            facts.addAll(BindingModel.read(window, listed()));
        }
        if (window.total(Finish.BEFORE_INPUT) < Long.MAX_VALUE) {
            beforeMoves.add(window.window());
        }
        if (readsPaths) {
            facts.addAll(CitedLinks.read(window, listed()));
        }
        RetractionReader reader = new RetractionReader(window);
        for (List<Retraction> page = reader.through(Long.MAX_VALUE, 40);
                !page.isEmpty();
                page = reader.through(page.getLast().number() - 1, 40)) {
            for (Retraction each : page) {
                each.window().ifPresent(applied -> windows.putIfAbsent(each.id(), applied));
                if (each.summary().isExpiry()) {
                    expiries.put(each.id(), each.summary());
                }
                facts.add(fact(each.id(), each.summary(), each.window()));
            }
        }
        facts.add(totals(reader.appliedHere(), reader.appliedInAll()));
        return facts;
    }

    @Override
    public Model newModel() {
        return new Oracle();
    }

    /** Returns how many retractions reads have shown as applied. */
    public int applied() {
        return windows.size();
    }

    /** Returns the most accounts that were forgotten in any window that was checked. */
    public int mostForgotten() {
        return mostForgotten;
    }

    /**
     * Returns how many of the windows that were read ended with a large removal fully prepared, and waiting for the next window to
     * take effect.
     */
    public int windowsBeforeMoves() {
        return beforeMoves.size();
    }

    private static AccountId idOf(int number) {
        return number % 5 == 1 ? AccountId.parse("card:" + number) : AccountId.of(number);
    }

    private static String anyKind(RandomGenerator random) {
        return KINDS.get(random.nextInt(KINDS.size()));
    }

    private static List<AccountId> listed() {
        return IntStream.range(0, LISTED_ACCOUNTS)
                .mapToObj(RetractedLinks::idOf)
                .toList();
    }

    private static String fact(RetractionId id, Summary summary, OptionalLong window) {
        return id + " is applied in " + window + ", and is " + summary;
    }

    private static String totals(long here, long all) {
        return here + " retractions take effect here, of " + all;
    }

    private Link recentLink(RandomGenerator random) {
        return sent.isEmpty()
                ? new Link(idOf(0), idOf(1), 0, "")
                : sent.get(random.nextInt(Math.max(0, sent.size() - RECENT_LINKS), sent.size()));
    }

    private boolean isRestricted() {
        return !rules.equals(BindingModel.Rules.NONE);
    }

    private Components labels() {
        return new Components(ComponentsJob.CONTRACTION, accounts);
    }

    private record Distinct(Set<AccountId> ends, @Nullable String kind) {
        Distinct(AccountId src, AccountId dst, @Nullable String kind) {
            this(Set.copyOf(List.of(src, dst)), kind);
        }
    }

    /** One sighting of a link. {@code removers} are all the retractions that match it, in their order. */
    private record Sighting(Link link, long window, List<RetractionId> removers) {
        Distinct distinct() {
            return new Distinct(link.src(), link.dst(), link.kind());
        }

        Stream<AccountId> ends() {
            return Stream.of(link.src(), link.dst());
        }
    }

    private record Request(RetractionId id, Summary summary, Set<AccountId> accounts, Set<Distinct> pairs) {
        Request(RetractionId id, Summary summary) {
            this(id, summary, new HashSet<>(), new HashSet<>());
        }

        void addName(Rows records, int row) {
            RowType type = RowType.of(records, row);
            AccountId first = RetractionRows.account(records, row, 1);
            if (type == RowType.RETRACTED_ACCOUNT) {
                accounts.add(first);
            } else {
                String kind =
                        type == RowType.RETRACTED_PAIR ? null : new String(RetractionRows.kind(records, row), UTF_8);
                pairs.add(new Distinct(first, RetractionRows.account(records, row, 2), kind));
            }
        }

        boolean spans(Link link) {
            Seen seen = summary.seen();
            return seen != null
                    && seen.others() != seen.kinds().contains(link.kind())
                    && seen.from() <= link.time()
                    && link.time() < seen.to();
        }

        boolean names(Sighting sighting) {
            Distinct link = sighting.distinct();
            return !Collections.disjoint(accounts, link.ends)
                    || pairs.contains(link)
                    || pairs.contains(new Distinct(link.ends, null));
        }
    }

    /** Keeps every sighting, and works each window out from the start. */
    private final class Oracle implements Model {
        private final List<Sighting> sightings = new ArrayList<>();
        private final List<Request> requests = new ArrayList<>();
        private final Set<RetractionId> expired = new HashSet<>();

        /** Maps a sighting to the retraction that first removed it, if that was an expiry which forgets unlinked accounts. */
        private final IdentityHashMap<Sighting, RetractionId> forgetters = new IdentityHashMap<>();

        private final BindingModel binding = new BindingModel(rules);
        private long reached;
        private long bound = -1;

        @Override
        public void apply(long window, Rows records) {
            reach(window - 1);
            List<Request> arrived = new ArrayList<>();
            for (int row = 0; row < records.size(); row++) {
                switch (RowType.of(records, row)) {
                    case LINK -> sightings.add(new Sighting(Link.FORMAT.read(records, row), window, new ArrayList<>()));
                    case RETRACTION ->
                        arrived.add(new Request(
                                new RetractionId(window, records.get(row, 1)), RetractionRows.summaryIn(records, row)));
                    default -> arrived.getLast().addName(records, row);
                }
            }
            arrived.forEach(this::match);
            reach(window);
        }

        @Override
        public void reach(long window) {
            expiries.entrySet().stream()
                    .filter(expiry -> expiry.getKey().window() <= window && expired.add(expiry.getKey()))
                    .sorted(Comparator.comparingLong(expiry -> expiry.getKey().window()))
                    .forEach(expiry -> match(new Request(expiry.getKey(), expiry.getValue())));
            if (isRestricted() && window > bound) {
                LongStream.concat(windows.values().stream().mapToLong(Long::longValue), LongStream.of(window))
                        .filter(each -> bound < each && each <= window)
                        .distinct()
                        .sorted()
                        .forEach(this::bind);
                bound = window;
            }
            reached = window;
        }

        private void bind(long window) {
            reached = window;
            List<BindingModel.Seen> left = sightings.stream()
                    .filter(this::isLeft)
                    .map(sighting -> new BindingModel.Seen(sighting.link, sighting.window))
                    .toList();
            binding.advance(window, left, existing());
        }

        private boolean isLeft(Sighting sighting) {
            return sighting.removers.stream().noneMatch(this::isApplied);
        }

        private Set<AccountId> existing() {
            Set<AccountId> forgotten = forgotten().collect(Collectors.toSet());
            mostForgotten = Math.max(mostForgotten, forgotten.size());
            Set<AccountId> needingLink = Stream.concat(
                            requests.stream()
                                    .filter(request -> isApplied(request.id))
                                    .flatMap(request -> request.accounts.stream()),
                            forgotten.stream())
                    .collect(Collectors.toSet());
            return sightings.stream()
                    .flatMap(sighting ->
                            sighting.ends().filter(account -> !needingLink.contains(account) || isLeft(sighting)))
                    .collect(Collectors.toSet());
        }

        /** Returns the accounts that are forgotten: an expiry has taken their last link, and they have got no new one since. */
        private Stream<AccountId> forgotten() {
            Map<AccountId, Long> unlinkedFrom = new HashMap<>();
            for (Sighting sighting : forgetters.isEmpty() ? List.<Sighting>of() : sightings) {
                long goneIn = sighting.removers.stream()
                        .mapToLong(this::windowOf)
                        .min()
                        .orElse(Long.MAX_VALUE);
                sighting.ends().forEach(account -> unlinkedFrom.merge(account, goneIn, Math::max));
            }
            return forgetters.entrySet().stream()
                    .filter(each -> isApplied(each.getValue()))
                    .flatMap(each -> each.getKey()
                            .ends()
                            .filter(account ->
                                    Objects.requireNonNull(unlinkedFrom.get(account)) <= windowOf(each.getValue())));
        }

        @Override
        public List<String> facts() {
            Rows left = new Rows(LinkRows.WIDTH);
            Rows joined = new Rows(LinkRows.WIDTH);
            existing().forEach(account -> Link.FORMAT.write(new Link(account, account, 0, ""), joined));
            sightings.stream().filter(this::isLeft).forEach(sighting -> {
                Link.FORMAT.write(sighting.link, left);
                if (!isRestricted() || binding.binds(sighting.link)) {
                    Link.FORMAT.write(sighting.link, joined);
                }
            });
            Model components = labels().newModel();
            components.apply(reached, joined);
            Model ownLinks = OwnLinks.modelOf(listed());
            ownLinks.apply(reached, left);
            return Stream.of(
                            components.facts(),
                            ownLinks.facts(),
                            binding.facts(listed()),
                            factsOfRequests(),
                            readsPaths ? CitedLinks.facts(joined) : List.<String>of())
                    .flatMap(List::stream)
                    .toList();
        }

        private List<String> factsOfRequests() {
            List<String> facts = new ArrayList<>();
            List<Long> applied = new ArrayList<>();
            boolean anyWaits = false;
            boolean namesWait = false;
            for (Request request : requests) {
                boolean hasSeen = request.summary.seen() != null;
                if (isApplied(request.id)) {
                    applied.add(Objects.requireNonNull(windows.get(request.id)));
                    if (applied.getLast() < request.id.window() || (hasSeen ? anyWaits : namesWait)) {
                        facts.add(request.id + " may not be applied yet");
                    }
                } else {
                    anyWaits = true;
                    namesWait |= !hasSeen;
                }
                facts.add(fact(
                        request.id,
                        request.summary,
                        isApplied(request.id) ? OptionalLong.of(applied.getLast()) : OptionalLong.empty()));
            }
            facts.add(totals(Collections.frequency(applied, reached), applied.size()));
            return facts;
        }

        private boolean isApplied(RetractionId id) {
            return windowOf(id) <= reached;
        }

        private long windowOf(RetractionId id) {
            return windows.getOrDefault(id, Long.MAX_VALUE);
        }

        /** The sightings so far are just those before its {@code until}. */
        private void match(Request request) {
            Set<Distinct> spared = sightings.stream()
                    .filter(each -> each.removers.isEmpty() && !request.spans(each.link))
                    .map(Sighting::distinct)
                    .collect(Collectors.toSet());
            for (Sighting each : sightings) {
                boolean isInRange = each.removers.isEmpty() && !spared.contains(each.distinct());
                if (isInRange && request.summary.forgets()) {
                    forgetters.put(each, request.id);
                }
                if (isInRange || request.names(each)) {
                    each.removers.add(request.id);
                }
            }
            requests.add(request);
        }
    }
}
