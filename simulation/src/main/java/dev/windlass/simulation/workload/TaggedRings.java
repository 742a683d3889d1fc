package dev.windlass.simulation.workload;

import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.contraction.tags.TagPrefixes;
import dev.windlass.components.contraction.tags.TagRows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.RowType;
import dev.windlass.components.read.RingReader;
import dev.windlass.components.read.TaggedLabels;
import dev.windlass.engine.EngineException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Components while clients add and remove tags. The accounts with a text id have the tag {@code card} by their prefix. The first
 * {@code walking} accounts are looked up as a small lookup does it. */
public record TaggedRings(int accounts, int remainderEdges, int walking) implements Workload {
    private static final List<String> TAGS = List.of("card", "fraud");
    private static final String PREFIX = "card:";

    /** Few accounts, so that changes often undo one another within a window. */
    private static final int TAGGED_ACCOUNTS = 12;

    public TaggedRings(int accounts, int remainderEdges) {
        this(accounts, remainderEdges, 0);
    }

    @Override
    public JobPlan plan() {
        return JobPlan.of(Contraction.withRemainder(remainderEdges), Map.of(TagPrefixes.PARAMETER, "card=" + PREFIX));
    }

    @Override
    public void addRecord(Rows batch, long time, RandomGenerator random) {
        new Components(ComponentsJob.CONTRACTION, accounts).addRecord(batch, time, random);
    }

    @Override
    public List<Function<RandomGenerator, Rows>> orderedSenders() {
        return TAGS.stream()
                .<Function<RandomGenerator, Rows>>map(tag -> random -> TagRows.of(
                        tag,
                        random.nextBoolean(),
                        idsOf(IntStream.range(0, TAGGED_ACCOUNTS).filter(_ -> random.nextBoolean()))))
                .toList();
    }

    @Override
    public List<String> read(PublishedWindow window) {
        RingReader reader = Contraction.reader(window);
        List<String> facts = new ArrayList<>();
        TaggedLabels found = reader.lookupWithTags(idsOf(IntStream.range(0, accounts)));
        TaggedLabels walked = walk(reader);
        for (int number = 0; number < accounts; number++) {
            // A single lookup takes a way of its own.
            TaggedLabels answer =
                    number == 1 ? reader.lookupWithTags(idsOf(IntStream.of(1))) : number < walking ? walked : found;
            int index = number == 1 ? 0 : number;
            if (answer.labels().sizes()[index] > 0) {
                facts.add(counts(
                        idOf(number),
                        answer.labels().labels().get(index),
                        answer.tags().get(index)));
            }
        }
        reader.topByTag("fraud", RingReader.MAX_RINGS, Long.MAX_VALUE)
                .forEach(ring -> facts.add(ranked(ring.label(), ring.tags().getOrDefault("fraud", 0L))));
        reader.membersWithTag(idOf(0), "fraud", RingReader.MAX_MEMBERS, null)
                .ifPresent(page -> IntStream.range(0, page.members().size())
                        .forEach(index -> facts.add(listed(page.members().get(index)))));
        return facts;
    }

    private TaggedLabels walk(RingReader reader) {
        try {
            return reader.lookupAsync(idsOf(IntStream.range(0, walking))).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof EngineException cause ? cause : e;
        }
    }

    @Override
    public Model newModel() {
        return new Carriers();
    }

    private static AccountId idOf(int number) {
        return number % 5 == 0 ? AccountId.parse(PREFIX + number) : AccountId.of(number);
    }

    private static AccountIds idsOf(IntStream numbers) {
        return AccountIds.of(numbers.mapToObj(TaggedRings::idOf).toArray(AccountId[]::new));
    }

    private static String counts(AccountId account, AccountId label, Map<String, Long> tags) {
        return account + " has label " + label + " and tags " + tags;
    }

    private static String ranked(AccountId label, long count) {
        return "ring " + label + " is ranked with " + count;
    }

    private static String listed(AccountId member) {
        return member + " is listed";
    }

    /** Keeps each ring as a set, and counts when it is asked. */
    private final class Carriers implements Model {
        private final Map<AccountId, TreeSet<AccountId>> rings = new HashMap<>();
        private final Map<String, Set<AccountId>> carriers = Map.of("card", new HashSet<>(), "fraud", new HashSet<>());

        Carriers() {
            IntStream.range(0, accounts)
                    .mapToObj(TaggedRings::idOf)
                    .filter(id -> !id.isInteger())
                    .forEach(with("card")::add);
        }

        @Override
        public void apply(long window, Rows records) {
            for (int row = 0; row < records.size(); row++) {
                switch (RowType.of(records, row)) {
                    case TAG_ADDED -> with(TagRows.name(records, row)).add(TagRows.account(records, row));
                    case TAG_REMOVED -> with(TagRows.name(records, row)).remove(TagRows.account(records, row));
                    default -> throw new IllegalArgumentException("This workload retracts nothing");
                    case LINK -> join(Link.FORMAT.read(records, row));
                }
            }
        }

        @Override
        public List<String> facts() {
            List<String> facts = new ArrayList<>();
            rings.forEach((account, ring) -> {
                Map<String, Long> tags = new TreeMap<>();
                TAGS.forEach(tag ->
                        tags.put(tag, ring.stream().filter(with(tag)::contains).count()));
                tags.values().removeIf(count -> count == 0);
                facts.add(counts(account, ring.first(), tags));
                if (account.equals(ring.first()) && tags.containsKey("fraud")) {
                    facts.add(ranked(account, tags.get("fraud")));
                }
                if (ring.contains(idOf(0)) && with("fraud").contains(account)) {
                    facts.add(listed(account));
                }
            });
            return facts;
        }

        private Set<AccountId> with(String tag) {
            return Objects.requireNonNull(carriers.get(tag));
        }

        private void join(Link link) {
            TreeSet<AccountId> joined = new TreeSet<>(List.of(link.src(), link.dst()));
            joined.addAll(rings.getOrDefault(link.src(), new TreeSet<>()));
            joined.addAll(rings.getOrDefault(link.dst(), new TreeSet<>()));
            joined.forEach(account -> rings.put(account, joined));
        }
    }
}
