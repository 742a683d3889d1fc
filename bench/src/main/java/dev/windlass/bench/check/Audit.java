package dev.windlass.bench.check;

import dev.windlass.bench.http.Lookup;
import dev.windlass.bench.http.WindowSummary;
import dev.windlass.bench.load.Plan;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Collects claims, from any thread, and judges them all in one pass over the traffic. */
public final class Audit {
    private final Plan plan;
    private final List<Claim> claims = new ArrayList<>();

    private long[] taggedIndexes = {};

    public Audit(Plan plan) {
        this.plan = plan;
    }

    /** Tells the audit which accounts have the tag, by their indexes. They must have it in the window of every {@link Claim.Accounts}. */
    public synchronized void noteTagged(long[] indexes) {
        taggedIndexes = indexes.clone();
    }

    public synchronized void add(Claim claim) {
        claims.add(claim);
    }

    /** Throws {@link WrongAnswer} for the earliest wrong claim, and otherwise says what was checked. */
    public synchronized String judge() {
        claims.sort(Comparator.comparingLong(Claim::window));
        Queue<Plan.Window> unread = new ArrayDeque<>(plan.windows());
        try (Oracle oracle = new Oracle(plan.traffic())) {
            Plan.Window last = null;
            Digest digest = null;
            Map<Long, Long> tagCounts = null;
            CitedLinks cited = new CitedLinks(plan, claims);
            RingJudge rings = new RingJudge(plan, oracle, cited);
            for (Claim claim : claims) {
                while (!unread.isEmpty() && unread.element().number() <= claim.window()) {
                    last = unread.remove();
                    cited.replay(last, oracle);
                    digest = null;
                    tagCounts = null;
                }
                switch (claim) {
                    case Claim.Counts counts -> {
                        int links = last != null && last.number() == claim.window()
                                ? last.traffic().links()
                                : 0;
                        judgeCounts(counts, links, oracle);
                    }
                    case Claim.Account account -> judgeAccount(account, account.lookup(), oracle);
                    case Claim.Accounts accounts -> {
                        tagCounts = tagCounts == null ? countTags(oracle) : tagCounts;
                        judgeAccounts(accounts, oracle, tagCounts);
                    }
                    case Claim.Members members -> rings.judge(members);
                    case Claim.Top top -> rings.judge(top);
                    case Claim.Path path -> rings.judge(path);
                    case Claim.Labels labels -> {
                        digest = digest == null ? oracle.digest() : digest;
                        expect(
                                claim,
                                "number of labelled accounts",
                                digest.rows(),
                                labels.digest().rows());
                        expect(
                                claim,
                                "checksum of the labels",
                                digest.checksum(),
                                labels.digest().checksum());
                    }
                }
            }
        }
        return describeClaims();
    }

    private void judgeCounts(Claim.Counts claim, long links, Oracle oracle) {
        WindowSummary summary = claim.summary();
        expect(claim, "window's number", claim.window(), summary.window());
        expect(claim, "window's start", claim.window() * plan.windowMs(), summary.startMs());
        expect(claim, "window's end", (claim.window() + 1) * plan.windowMs(), summary.endMs());
        expect(claim, "number of links", links, summary.links());
        expect(claim, "number of accounts", oracle.accounts(), summary.accounts());
        expect(claim, "number of components", oracle.components(), summary.components());
    }

    private void judgeAccounts(Claim.Accounts claim, Oracle oracle, Map<Long, Long> tagCounts) {
        LongBuffer answers = claim.answers();
        for (int at = 0; at < answers.limit(); at += Claim.Accounts.FIELDS) {
            long id = answers.get(at);
            long size = answers.get(at + 2);
            // Compare numbers, and turn ids into text only on a mismatch. Doing that for millions of answers would take
            // longer than the run.
            if (size != oracle.size(id) || (size != 0 && answers.get(at + 1) != oracle.label(id))) {
                String label = size == 0 ? null : plan.spelling().spell(answers.get(at + 1));
                judgeAccount(claim, new Lookup(claim.window(), plan.spelling().spell(id), label, size), oracle);
            }
            long right = size == 0 ? 0 : tagCounts.getOrDefault(answers.get(at + 1), 0L);
            if (answers.get(at + 3) != right) {
                expect(claim, "count of tags of " + plan.spelling().spell(id), right, answers.get(at + 3));
            }
        }
    }

    /** Returns the number of tagged accounts for each label that has any. */
    private Map<Long, Long> countTags(Oracle oracle) {
        return LongStream.of(taggedIndexes)
                .map(plan.traffic().ids()::id)
                .filter(id -> oracle.size(id) > 0)
                .boxed()
                .collect(Collectors.groupingBy(oracle::label, Collectors.counting()));
    }

    private void judgeAccount(Claim claim, Lookup lookup, Oracle oracle) {
        long id = plan.spelling().parse(lookup.account());
        long size = oracle.size(id);
        String label = size == 0 ? null : plan.spelling().spell(oracle.label(id));
        expect(claim, "label of " + lookup.account(), label, lookup.label());
        expect(claim, "size of the component of " + lookup.account(), size, lookup.size());
    }

    static void expect(Claim claim, String what, @Nullable Object right, @Nullable Object claimed) {
        if (!Objects.equals(right, claimed)) {
            throw new WrongAnswer("window %d (%s): the %s is %s, not %s"
                    .formatted(claim.window(), claim.source(), what, right, claimed));
        }
    }

    private String describeClaims() {
        Map<String, List<Claim>> bySource =
                claims.stream().collect(Collectors.groupingBy(Claim::source, TreeMap::new, Collectors.toList()));
        return bySource.entrySet().stream()
                .map(entry -> "exact (" + entry.getKey() + "): " + describe(entry.getValue()))
                .collect(Collectors.joining(System.lineSeparator()));
    }

    private String describe(List<Claim> claims) {
        long counts = claims.stream().filter(Claim.Counts.class::isInstance).count();
        long lookups = claims.stream()
                .mapToLong(claim -> switch (claim) {
                    case Claim.Account _ -> 1;
                    case Claim.Accounts many -> many.answers().limit() / Claim.Accounts.FIELDS;
                    default -> 0;
                })
                .sum();
        List<Long> exported = claims.stream()
                .filter(Claim.Labels.class::isInstance)
                .map(Claim::window)
                .toList();
        List<String> parts = new ArrayList<>();
        if (counts > 0) {
            parts.add("counts of " + counts + " windows");
        }
        if (lookups > 0) {
            parts.add(lookups + " lookups");
        }
        long ringReads = claims.stream()
                .filter(claim ->
                        claim instanceof Claim.Members || claim instanceof Claim.Top || claim instanceof Claim.Path)
                .count();
        if (ringReads > 0) {
            parts.add(ringReads + " pages of members, rankings and paths");
        }
        if (!exported.isEmpty()) {
            parts.add("all labels of "
                    + (exported.size() == plan.kept().size() ? "every window" : "windows " + exported));
        }
        return String.join(", ", parts);
    }
}
