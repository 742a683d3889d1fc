package dev.windlass.simulation.workload;

import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.RingReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Checks the links that paths and histories cite after retractions. Which those are is the cluster's choice, so the model lists all
 * that would be allowed.
 */
final class CitedLinks {
    private static final int MERGES = 20;

    private CitedLinks() {}

    /** Reads the history of the first of some accounts, and the path from each to the next. */
    static List<String> read(PublishedWindow window, List<AccountId> accounts) {
        RingReader rings = Contraction.reader(window);
        List<String> facts = new ArrayList<>();
        rings.history(accounts.getFirst(), MERGES)
                .ifPresent(history -> history.merges().forEach(merge -> facts.add(isCited(merge.link()))));
        for (int index = 1; index < accounts.size(); index++) {
            RingReader.Path path = rings.path(accounts.get(index - 1), accounts.get(index));
            AccountId at = accounts.get(index - 1);
            boolean isChain = true;
            for (Link link : Objects.requireNonNull(path.links())) {
                facts.add(isCited(link));
                isChain &= at.equals(link.src()) || at.equals(link.dst());
                at = at.equals(link.src()) ? link.dst() : link.src();
            }
            if (path.connected() && !(isChain && at.equals(accounts.get(index)))) {
                facts.add(path + " does not lead from " + accounts.get(index - 1) + " to " + accounts.get(index));
            }
        }
        return facts.stream().distinct().toList();
    }

    /** Returns a line for each link that may be cited, given the remaining sightings of the links that bind. */
    static List<String> facts(Rows links) {
        return IntStream.range(0, links.size())
                .mapToObj(row -> isCited(Link.FORMAT.read(links, row)))
                .distinct()
                .toList();
    }

    /** Describes a cited link, with its accounts in sorted order, since after a retraction the cluster may give it either way round. */
    private static String isCited(Link link) {
        Link ordered = link.src().compareTo(link.dst()) < 0
                ? link
                : new Link(link.dst(), link.src(), link.time(), link.kind());
        return Workload.OPTIONAL + ordered + " is in a path or a history";
    }
}
