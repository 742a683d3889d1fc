package dev.windlass.components.contraction.near;

import dev.windlass.api.Keys;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.link.AccountId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a search learns of one account in one window. {@link NeighbourReads} fills it in. */
final class Visit {
    /** The {@link #maxDegree} of a visit that does not read the account's links. */
    static final int NO_LINKS = -1;

    /** The {@link #maxDegree} of a visit whose links are all {@linkplain NeighbourReads#stream streamed}, however many they are. */
    static final int EVERY_LINK = Integer.MAX_VALUE;

    static final long UNSEEN = -1;
    static final long ANY_NEIGHBOUR = -1;

    /** The heap for one visit: this object, its questions, and what a search keeps for it. */
    static final int HEAP_BYTES = 270;

    static final int BYTES_PER_LINK = 40;

    /** A link as seen from the visited account. Its kind is empty unless the read asks for kinds. */
    record Neighbour(long address, long time, String kind) {
        /** Puts the earliest link to each neighbour first. */
        private static final Comparator<Neighbour> ORDER = Comparator.comparingLong(Neighbour::address)
                .thenComparingLong(Neighbour::time)
                .thenComparing(Neighbour::kind);
    }

    /** The caller's number for this visit, usually its index in the list of visits. */
    final int number;

    final long window;

    /** The account's address. For a visit by id it is {@link #UNSEEN} until the account has been found. */
    long address;

    @Nullable
    AccountId id;

    /** The most neighbours to fetch. If the account has more, {@link #isBusy} is set and {@link #neighbours} stays empty. */
    int maxDegree;

    /** If only the links to one neighbour are wanted, that neighbour's address. */
    long onlyNeighbour = ANY_NEIGHBOUR;

    /** The account's own tags, as bits. */
    long tags;

    long fullSince = Binding.NEVER;
    boolean isBusy;
    List<Neighbour> neighbours = List.of();

    /** How many partitions' answers for this visit are still outstanding. */
    int openQuestions;

    /**
     * How many links of other kinds each partition may skip before it next pauses. {@link #passed} is how many they
     * have skipped together.
     */
    int mayPass = NeighbourReads.FIRST_PASSES;

    long passed;

    private Visit(int number, long window, long address, @Nullable AccountId id, int maxDegree) {
        this.number = number;
        this.window = window;
        this.address = address;
        this.id = id;
        this.maxDegree = maxDegree;
    }

    static Visit of(int number, long window, long address, int maxDegree) {
        return new Visit(number, window, address, null, maxDegree);
    }

    static Visit of(int number, long window, AccountId id, int maxDegree) {
        return new Visit(number, window, UNSEEN, id, maxDegree);
    }

    int owner(int partitions) {
        return id != null ? Keys.partitionOf(id.key(), partitions) : Keys.addressPartition(address);
    }

    /**
     * Returns how many links this visit counts towards a search's limit. That depends only on the graph, and not on how its links
     * are stored.
     */
    long linksRead() {
        return isBusy ? maxDegree + 1L : neighbours.size();
    }

    void add(Neighbour neighbour) {
        if (neighbours.isEmpty()) {
            neighbours = new ArrayList<>();
        }
        neighbours.add(neighbour);
    }

    /** Keeps the earliest link to each neighbour, since a pair may have several kinds, and a link may be stored in two places. */
    void dropRepeats() {
        if (neighbours.size() > 1) {
            neighbours.sort(Neighbour.ORDER);
            int kept = 1;
            for (int i = 1; i < neighbours.size(); i++) {
                if (neighbours.get(i).address != neighbours.get(kept - 1).address) {
                    neighbours.set(kept++, neighbours.get(i));
                }
            }
            neighbours.subList(kept, neighbours.size()).clear();
        }
        if (!neighbours.isEmpty() && neighbours.size() > maxDegree) {
            isBusy = true;
            neighbours = List.of();
        }
    }
}
