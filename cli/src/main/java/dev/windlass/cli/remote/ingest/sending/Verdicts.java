package dev.windlass.cli.remote.ingest.sending;

import dev.windlass.api.Rows;
import dev.windlass.client.DeniedLinks;
import dev.windlass.client.Verdict;
import dev.windlass.client.VerdictTerms;
import dev.windlass.components.link.Link;
import dev.windlass.files.Tally;
import dev.windlass.server.endpoints.Turns;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Takes the verdict on a batch of rows apart, and puts it together again. */
public final class Verdicts {
    private Verdicts() {}

    /** Returns a verdict in which the rejected rows at {@code places} get a new verdict from {@code judge}. */
    public static Verdict withReplaced(
            Verdict verdict, List<Integer> places, Rows rows, Function<Rows, Verdict> judge) {
        if (places.isEmpty()) {
            return verdict;
        }
        Verdict again = judge.apply(rowsAt(places, rows));
        Set<Integer> replaced = Set.copyOf(places);
        List<Verdict.Rejection> rejected = new ArrayList<>(verdict.rejected());
        boolean replacesDenied = rejected.stream()
                .anyMatch(
                        link -> replaced.contains(link.index()) && link.reason().equals(Tally.DENIED));
        rejected.removeIf(link -> replaced.contains(link.index()));
        again.rejected()
                .forEach(link ->
                        rejected.add(new Verdict.Rejection(places.get(link.index()), link.reason(), link.detail())));
        rejected.sort(Comparator.comparingInt(Verdict.Rejection::index));
        List<DeniedLinks> denied = new ArrayList<>(replacesDenied ? List.of() : verdict.denied());
        denied.addAll(again.denied());
        return new Verdict(verdict.accepted() + again.accepted(), rejected, denied);
    }

    public static List<Integer> placesOf(Verdict verdict, Predicate<Verdict.Rejection> test) {
        return verdict.rejected().stream()
                .filter(test)
                .map(Verdict.Rejection::index)
                .toList();
    }

    public static boolean isLate(Verdict.Rejection rejection) {
        return rejection.reason().equals(Tally.LATE);
    }

    public static Rows rowsAt(List<Integer> places, Rows rows) {
        Rows some = new Rows(rows.width(), places.size());
        places.forEach(row -> some.addCopy(rows, row));
        return some;
    }

    public static BitSet accepted(Verdict verdict, Rows rows) {
        BitSet accepted = new BitSet();
        accepted.set(0, rows.size());
        verdict.rejected().forEach(link -> accepted.clear(link.index()));
        return accepted;
    }

    /**
     * Works out the verdict on well-formed links from the terms that the cluster has stored for their batch. Links
     * with placeholder ids are reported as denied too, since both kinds are judged again.
     */
    public static Verdict under(VerdictTerms terms, Rows links) {
        Set<String> accounts = Set.copyOf(terms.deniedAccounts());
        Set<String> prefixes = Set.copyOf(terms.deniedPrefixes());
        Set<Integer> placeholders = Set.copyOf(terms.placeholders());
        List<Verdict.Rejection> rejected = new ArrayList<>();
        for (int row = 0; row < links.size(); row++) {
            Link link = Link.FORMAT.read(links, row);
            boolean isKeptOut = placeholders.contains(row)
                    || Stream.of(link.src().toString(), link.dst().toString())
                            .anyMatch(id -> isAmong(accounts, id) || startsWithAny(prefixes, id));
            if (isKeptOut || link.time() < terms.from() || link.time() >= terms.until()) {
                String byTime = link.time() < terms.from() ? Tally.LATE : "future";
                rejected.add(new Verdict.Rejection(row, isKeptOut ? Tally.DENIED : byTime, null));
            }
        }
        return new Verdict(links.size() - rejected.size(), rejected);
    }

    private static boolean isAmong(Set<String> digests, String text) {
        return !digests.isEmpty() && digests.contains(Turns.digestOf(text));
    }

    private static boolean startsWithAny(Set<String> digests, String id) {
        return !digests.isEmpty()
                && IntStream.rangeClosed(1, id.length()).anyMatch(end -> isAmong(digests, id.substring(0, end)));
    }

    /** Returns a verdict that rejects the rows at {@code places} for a reason, and accepts the others. */
    public static Verdict rejecting(List<Integer> places, String reason, Rows rows) {
        return new Verdict(
                rows.size() - places.size(),
                places.stream()
                        .map(row -> new Verdict.Rejection(row, reason, null))
                        .toList());
    }
}
