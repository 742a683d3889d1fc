package dev.windlass.cluster.ledgers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.meta.LedgerMetadataSerDe;
import org.apache.bookkeeper.net.BookieId;

/** What the catalog stores about one ledger: BookKeeper's metadata, with notes of ours in it. */
final class LedgerRecords {
    /** The note that lists every node that has ever had a copy, so that all of them learn of the ledger's deletion. */
    private static final String HOLDERS = "holders";

    /** The note that is present once somebody other than the writer has begun to seal the ledger. */
    private static final String RECOVERING = "recovering";

    /** The note that says whom the ledger was created for. Release 0.2.0 did not write it. */
    private static final String OWNER = "owner";

    /**
     * A note on ledgers from release 0.5.0 on. Bookies then check the caller's greeting, so an entry cannot have
     * reached another node than the ledger lists.
     */
    private static final String GREETED = "greeted";

    /** The note that lists each {@link StandIn}, as three numbers. */
    private static final String STAND_INS = "stand-ins-1";

    /** The name of the note that holds the node number of the ledger's {@link Notary}, if it has one. */
    private static final String NOTARY = "notary";

    /** The name of the note that holds the id of the entry that was being confirmed when the ledger's notary last changed. */
    private static final String CONFIRMED = "confirmed";

    /** The name of the note that holds the id of the last entry for which the notary has shown a seal its receipt. */
    private static final String RECEIPT_SEEN = "receipt-seen";

    private static final Pattern COMMA = Pattern.compile(",");
    private static final LedgerMetadataSerDe FORMAT = new LedgerMetadataSerDe();

    /** A run of entries, from {@code first} up to but not including {@code end}, that the same nodes hold. */
    record Fragment(long first, long end, List<Integer> nodes) {}

    /**
     * A node that holds the {@link Fragment} from {@code first} on in place of the node {@code absent}, which was away.
     */
    record StandIn(long first, int node, int absent) {}

    private LedgerRecords() {}

    static byte[] encode(LedgerMetadata metadata) throws IOException {
        return FORMAT.serialize(metadata);
    }

    static LedgerMetadata decode(long ledgerId, byte[] bytes) throws IOException {
        return FORMAT.parseConfig(bytes, ledgerId, Optional.empty());
    }

    static Map<String, byte[]> firstNotes(String owner) {
        return Map.of(OWNER, owner.getBytes(US_ASCII), GREETED, new byte[0]);
    }

    /** Tells whether a ledger is from a release that may have sent its entries to other nodes than it lists. */
    static boolean mayHaveStrays(LedgerMetadata metadata) {
        return !metadata.getCustomMetadata().containsKey(GREETED);
    }

    static Optional<String> owner(LedgerMetadata metadata) {
        return textOf(metadata, OWNER);
    }

    static Optional<Integer> notary(LedgerMetadata metadata) {
        return textOf(metadata, NOTARY).map(Integer::valueOf);
    }

    /**
     * Returns the entry up to which the ledger's record proves that entries were written, or -1. Later ones have their
     * receipts with the {@link Notary}.
     */
    static long confirmed(LedgerMetadata metadata) {
        return textOf(metadata, CONFIRMED).map(Long::valueOf).orElse(-1L);
    }

    /** Returns the metadata with a new notary, or none, for the entries after {@code confirmed}. That is -1 in a new ledger. */
    static LedgerMetadata withNotary(LedgerMetadata metadata, Optional<Integer> notary, long confirmed) {
        Map<String, byte[]> notes = new HashMap<>(metadata.getCustomMetadata());
        notes.remove(NOTARY);
        notary.ifPresent(node -> notes.put(NOTARY, node.toString().getBytes(US_ASCII)));
        if (confirmed >= 0) {
            notes.put(CONFIRMED, Long.toString(confirmed).getBytes(US_ASCII));
        }
        return LedgerMetadataBuilder.from(metadata).withCustomMetadata(notes).build();
    }

    /** Returns the last entry for which a seal has seen the notary's receipt, or -1. */
    static long receiptSeen(LedgerMetadata metadata) {
        return textOf(metadata, RECEIPT_SEEN).map(Long::valueOf).orElse(-1L);
    }

    static LedgerMetadata withReceiptSeen(LedgerMetadata metadata, long entryId) {
        Map<String, byte[]> notes = new HashMap<>(metadata.getCustomMetadata());
        notes.put(RECEIPT_SEEN, Long.toString(entryId).getBytes(US_ASCII));
        return LedgerMetadataBuilder.from(metadata).withCustomMetadata(notes).build();
    }

    private static Optional<String> textOf(LedgerMetadata metadata, String name) {
        return Optional.ofNullable(metadata.getCustomMetadata().get(name)).map(note -> new String(note, US_ASCII));
    }

    /** Brings our notes up to date with the rest of the metadata. */
    static LedgerMetadata annotated(LedgerMetadata metadata) {
        Set<Integer> holders = holders(metadata);
        holders.addAll(nodes(metadata));
        Map<String, byte[]> notes = new HashMap<>(metadata.getCustomMetadata());
        notes.put(
                HOLDERS,
                holders.stream()
                        .map(String::valueOf)
                        .collect(Collectors.joining(","))
                        .getBytes(US_ASCII));
        if (metadata.getState() == LedgerMetadata.State.IN_RECOVERY) {
            notes.put(RECOVERING, new byte[0]);
        } else {
            notes.remove(RECOVERING);
        }
        return LedgerMetadataBuilder.from(metadata).withCustomMetadata(notes).build();
    }

    /** Returns the nodes that should hold some part of a ledger. */
    static Set<Integer> nodes(LedgerMetadata metadata) {
        Set<Integer> nodes = new TreeSet<>();
        metadata.getAllEnsembles().values().forEach(ensemble -> nodes.addAll(Peers.nodesOf(ensemble)));
        return nodes;
    }

    /** Returns every node that has ever had a copy, as of the last call of {@link #annotated}. */
    static Set<Integer> holders(LedgerMetadata metadata) {
        Set<Integer> holders = new TreeSet<>();
        byte[] note = metadata.getCustomMetadata().get(HOLDERS);
        if (note != null) {
            COMMA.splitAsStream(new String(note, US_ASCII))
                    .map(Integer::valueOf)
                    .forEach(holders::add);
        }
        return holders;
    }

    /**
     * Tells whether this metadata, not yet annotated, closes a ledger that somebody other than its writer has sealed.
     * Such sealing ensures only two copies of the last entries.
     */
    static boolean endsRecovery(LedgerMetadata metadata) {
        return metadata.isClosed() && metadata.getCustomMetadata().containsKey(RECOVERING);
    }

    static boolean hasOneCopy(LedgerMetadata metadata) {
        return metadata.getWriteQuorumSize() == 1;
    }

    /** Returns the nodes of the last fragment. */
    static List<Integer> lastNodes(LedgerMetadata metadata) {
        return Peers.nodesOf(metadata.getAllEnsembles().lastEntry().getValue());
    }

    /** Tells whether a node should hold entries at the end of a ledger whose end is not known yet. */
    static boolean holdsOpenEnd(LedgerMetadata metadata, int node) {
        return !metadata.isClosed() && lastNodes(metadata).contains(node);
    }

    /** Returns the fragments that a node should hold, except for one that is still being written. */
    static List<Fragment> finishedFragments(LedgerMetadata metadata, int node) {
        List<Fragment> fragments = new ArrayList<>();
        BookieId bookie = Peers.bookieOf(node);
        metadata.getAllEnsembles().forEach((first, ensemble) -> {
            Long next = metadata.getAllEnsembles().higherKey(first);
            if (ensemble.contains(bookie) && (next != null || metadata.isClosed())) {
                long end = next != null ? next : metadata.getLastEntryId() + 1;
                fragments.add(new Fragment(first, end, Peers.nodesOf(ensemble)));
            }
        });
        return fragments;
    }

    /** Returns the metadata with other nodes holding the entries from {@code first} on, which must all be in the last fragment. */
    static LedgerMetadata withEndMoved(LedgerMetadata metadata, long first, List<Integer> nodes) {
        List<BookieId> ensemble = nodes.stream().map(Peers::bookieOf).toList();
        LedgerMetadataBuilder builder = LedgerMetadataBuilder.from(metadata);
        return (metadata.getAllEnsembles().containsKey(first)
                        ? builder.replaceEnsembleEntry(first, ensemble)
                        : builder.newEnsembleEntry(first, ensemble))
                .build();
    }

    static LedgerMetadata withCopyMoved(LedgerMetadata metadata, Fragment fragment, int from, int to) {
        List<BookieId> ensemble = fragment.nodes().stream()
                .map(node -> Peers.bookieOf(node == from ? to : node))
                .toList();
        LedgerMetadata moved = LedgerMetadataBuilder.from(metadata)
                .replaceEnsembleEntry(fragment.first(), ensemble)
                .build();
        return withStandIns(
                moved,
                standIns(metadata).stream()
                        .map(each -> each.first() == fragment.first() && each.node() == from
                                ? new StandIn(each.first(), to, each.absent())
                                : each)
                        .toList());
    }

    /**
     * Like {@link #withCopyMoved}, but notes that {@code from} is to get the copy back, unless it was only a
     * {@link StandIn} itself.
     */
    static LedgerMetadata withCopyLent(LedgerMetadata metadata, Fragment fragment, int from, int to) {
        LedgerMetadata moved = withCopyMoved(metadata, fragment, from, to);
        List<StandIn> all = new ArrayList<>(standIns(moved));
        if (standIns(metadata).stream().noneMatch(each -> each.first() == fragment.first() && each.node() == from)) {
            all.add(new StandIn(fragment.first(), to, from));
        }
        return withStandIns(moved, all);
    }

    /** Returns a ledger's stand-ins, without those that a later move has made obsolete. */
    static List<StandIn> standIns(LedgerMetadata metadata) {
        List<StandIn> all = new ArrayList<>();
        ByteBuffer note = ByteBuffer.wrap(metadata.getCustomMetadata().getOrDefault(STAND_INS, new byte[0]));
        while (note.hasRemaining()) {
            StandIn each = new StandIn(note.getLong(), note.getInt(), note.getInt());
            List<BookieId> ensemble = metadata.getEnsembleAt(each.first());
            if (ensemble.contains(Peers.bookieOf(each.node())) && !ensemble.contains(Peers.bookieOf(each.absent()))) {
                all.add(each);
            }
        }
        return all;
    }

    static LedgerMetadata withStandIns(LedgerMetadata metadata, List<StandIn> all) {
        ByteBuffer note = ByteBuffer.allocate(all.size() * (Long.BYTES + 2 * Integer.BYTES));
        all.forEach(each -> note.putLong(each.first()).putInt(each.node()).putInt(each.absent()));
        Map<String, byte[]> notes = new HashMap<>(metadata.getCustomMetadata());
        notes.compute(STAND_INS, (_, _) -> all.isEmpty() ? null : note.array());
        return LedgerMetadataBuilder.from(metadata).withCustomMetadata(notes).build();
    }
}
