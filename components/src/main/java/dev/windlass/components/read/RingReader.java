package dev.windlass.components.read;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.Link;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads what an analyst needs to investigate a component, or <em>ring</em>. A limit out of range or a cursor that is not
 * valid is an {@link IllegalArgumentException}.
 */
public interface RingReader extends ComponentsReader {
    int MAX_MEMBERS = 100_000;
    int MAX_RINGS = 1_000;
    int MAX_MERGES = 1_000;
    int MAX_PATH_LINKS = 10_000;

    /**
     * Returns up to {@code limit} members of an account's ring, or nothing if the account is unseen.
     *
     * @param cursor null for the first page, and then the previous page's {@code next}, in the same window
     */
    Optional<Members> members(AccountId account, int limit, @Nullable String cursor);

    /**
     * Returns the {@code limit} largest or fastest-growing rings among those of at most {@code maxSize} accounts. A
     * ranking by growth has only rings that grew. Of rings that tie for the last place, any may be left out.
     */
    List<Ring> top(Order order, int limit, long maxSize);

    /** Like {@link #members}, with only those that have a tag. A page that took long to search may be short although more follow. */
    Optional<Members> membersWithTag(AccountId account, String tag, int limit, @Nullable String cursor);

    /**
     * Like {@link #top}, but ranks rings by how many of their accounts have a tag, and leaves out those in which none
     * has.
     */
    List<Ring> topByTag(String tag, int limit, long maxSize);

    /** Returns, in order, the names of the tags that any id has had up to this window. */
    List<String> tagNames();

    /**
     * Returns the chain of links that connects two accounts. An unseen account is connected to nothing.
     *
     * @throws PathOutOfReachException rarely, and only after a retraction
     */
    Path path(AccountId from, AccountId to);

    /**
     * Returns, in pages, each label of the previous window that is no longer one and each account new in this window,
     * with its label and size now. The label of a ring that retractions have split
     * goes to its largest piece. */
    Iterator<Labels> merges();

    /**
     * Returns, in pages, the accounts of the previous window whose labels the {@link #merges} do not give, because a retraction has split
     * their ring. The size is 0 for one that is gone, and otherwise 1.
     */
    Iterator<Labels> splits();

    /** Returns the newest {@code limit} merges of an account's ring, or nothing if the account is unseen. */
    Optional<History> history(AccountId account, int limit);

    /**
     * Two accounts are connected, but a link of their stored path has been retracted, and the search for another path has reached
     * its limits.
     */
    final class PathOutOfReachException extends RuntimeException {
        public PathOutOfReachException(long window) {
            super("The two accounts are connected, but in window " + window
                    + " the way round a retracted link is too far"
                    + " to search for. Ask again in a later window, which will have it stored");
        }
    }

    enum Order {
        SIZE,
        GROWTH
    }

    /** One page of a ring's members. After the last page, {@code next} is null. */
    record Members(
            AccountId label,
            long size,
            Map<String, Long> tags,
            AccountIds members,
            @Nullable String next) {}

    /** A ring, whose {@code growth} is its size minus that of its largest part in the previous window. */
    record Ring(AccountId label, long size, long growth, Map<String, Long> tags) {}

    /**
     * The links that joined, and that lead from one account to another, in order, each the way round that it was sent. The
     * two were apart until the newest.
     *
     * @param links empty if not connected, and null if the path found is longer than {@link #MAX_PATH_LINKS}
     * @param earliest whether each link is known to be the earliest that joined its two sides, as it is unless it was chosen anew
     * after a retraction, or a release before 0.3.0 published its window
     * @param unseen the ends that do not exist in this window
     */
    record Path(boolean connected, @Nullable List<Link> links, boolean earliest, List<AccountId> unseen) {
        /** Creates a path between two accounts that both exist in the window. */
        public Path(boolean connected, @Nullable List<Link> links, boolean earliest) {
            this(connected, links, earliest, List.of());
        }
    }

    /**
     * How a ring came to be. Wherever a window merged several rings, the history goes on with the largest of them.
     *
     * @param formedWindow the window in which the first account of that line appeared, or null for a ring of one, and where
     *     retractions have left that unknown
     * @param merges the merges, by the time of their links, newest first
     * @param more whether older merges were left out
     * @param earliest as for a {@link Path}. If false, a merged part may also be a ring that formed within the merge's own window.
     */
    record History(
            AccountId label,
            long size,
            @Nullable Long formedWindow,
            List<Merge> merges,
            boolean more,
            boolean earliest) {}

    /**
     * One <em>part</em> that a window merged into the ring: a ring of the window before, or a new account. {@code link} leads from
     * it towards the largest part. If a retraction made the cluster choose the link anew, {@code window} is that of the retraction,
     * or 0.
     *
     * @param size how many of the part's accounts are left in it, or null if it may have lost some and is too large to count
     */
    record Merge(long window, AccountId label, @Nullable Long size, Link link) {}
}
