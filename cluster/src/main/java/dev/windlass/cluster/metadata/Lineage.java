package dev.windlass.cluster.metadata;

import dev.windlass.engine.wire.StoredFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;

/**
 * Tells a cluster's metadata from that of a clone which has run on by itself. Both have the same identity, and
 * positions do not show that they have forked. So each start of a voter adds a <em>link</em> with a random name to a
 * stored chain, and while the voters run they keep raising the last link's count of <em>beats</em>. A true successor of
 * a history has all of its links and beats.
 *
 * @param dropped how many links came before those that are kept
 * @param electorate the latest set of voters that has added a beat
 */
record Lineage(long dropped, List<Link> links, int electorate) {
    static final String KEY = "lineage";
    static final StoredFormat<Lineage> FORMAT = new StoredFormat<>("lineage of the metadata", Lineage.class, "Lineage");
    static final Lineage NONE = new Lineage(0, List.of(), 0);
    private static final int MAX_LINKS = 1_000;

    record Link(long name, long beats) {}

    /** The lineage that a history had at one position. It is decoded only when it is compared. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared as a record, or changed.
    record Seen(long position, byte[] stored) {
        /** Returns the lineage in a tree, whose monitor the caller holds. */
        static Seen in(DataTree tree) {
            DataNode node = tree.getNode(ZooKeeperMetadata.PREFIX + KEY);
            return new Seen(tree.lastProcessedZxid, node == null ? new byte[0] : node.getData());
        }

        Lineage lineage() {
            return stored.length == 0 ? NONE : FORMAT.decode(stored);
        }

        /** Tells whether the later of two histories lacks something that the earlier shows to have been committed. */
        boolean hasPartedFrom(Seen other) {
            return (position <= other.position && !other.lineage().succeeds(lineage()))
                    || (other.position <= position && !lineage().succeeds(other.lineage()));
        }
    }

    static Lineage of(Optional<byte[]> stored) {
        return stored.map(FORMAT::decode).orElse(NONE);
    }

    Lineage withLink(long name) {
        List<Link> longer = new ArrayList<>(links);
        longer.add(new Link(name, 0));
        int surplus = Math.max(0, longer.size() - MAX_LINKS);
        return new Lineage(dropped + surplus, List.copyOf(longer.subList(surplus, longer.size())), electorate);
    }

    Lineage withBeat(int byElectorate) {
        List<Link> beaten = new ArrayList<>(links);
        Link last = beaten.removeLast();
        beaten.add(new Link(last.name(), last.beats() + 1));
        return new Lineage(dropped, List.copyOf(beaten), Math.max(electorate, byElectorate));
    }

    /**
     * Tells whether this lineage continues an earlier one. The earlier one's last change is left out, since a log may
     * end in one that was never committed, but each was made from a committed value.
     */
    private boolean succeeds(Lineage earlier) {
        List<Link> proven = new ArrayList<>(earlier.links);
        if (!proven.isEmpty()) {
            Link last = proven.removeLast();
            if (last.beats() > 0) {
                proven.add(new Link(last.name(), last.beats() - 1));
            }
        }
        long place = earlier.dropped + proven.size() - 1 - dropped;
        if (proven.isEmpty() || place < 0) {
            return true;
        }
        if (place >= links.size()) {
            return false;
        }
        Link own = links.get((int) place);
        return own.name() == proven.getLast().name()
                && own.beats() >= proven.getLast().beats();
    }
}
