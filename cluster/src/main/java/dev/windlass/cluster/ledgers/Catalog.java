package dev.windlass.cluster.ledgers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.Lists;
import dev.windlass.cluster.KnownNodes;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.metadata.IdentityRecord;
import dev.windlass.cluster.metadata.ZooKeeperClient;
import dev.windlass.engine.platform.Zones;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.versioning.LongVersion;
import org.apache.bookkeeper.versioning.Version;
import org.apache.bookkeeper.versioning.Versioned;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * Where each ledger's copies are, in ZooKeeper, with an index for each node so that none has to read it all.
 *
 * <pre>
 * /ledgers                      the format and the cluster's identity; see {@link IdentityRecord}
 * /ledgers/records/ID           see {@link LedgerRecords}
 * /ledgers/nodes                see {@link NodeRegister}
 * /ledgers/nodes/zone-N-NAME    see {@link ZoneRegister}
 * /ledgers/nodes/N              the {@link StoreGeneration} of node N, and whether its store is being refilled
 * /ledgers/nodes/N/ID           node N has, or once had, a copy of the ledger; if it is the only one, the last entry
 *                               that may have been confirmed (see {@link SoleCopies})
 * /ledgers/nodes/N/ID.VERSION   asks node N to check its copy
 * /ledgers/owned-by-NAME/ID     the ledger was created for that owner
 * /ledgers/strays-returned/N    node N has returned the {@link Strays} of all open ledgers
 * </pre>
 *
 * A record and its index entries change in one transaction.
 */
final class Catalog implements AutoCloseable {
    private static final String ROOT = IdentityRecord.PATH;
    private static final String RECORDS = IdentityRecord.LEDGERS_PATH;
    static final String NODES = ROOT + "/nodes";
    private static final String STRAYS_RETURNED = ROOT + "/strays-returned";
    private static final String FORMAT = "1 ";
    private static final int ANY_VERSION = -1;
    private static final int DISMISSED_AT_ONCE = 500;

    private final int self;
    private final KnownNodes known;
    private final CatalogSession session;

    /** The list of the ledgers that one node holds. It is unchanged for as long as {@code version} is. */
    record Index(long version, Set<Long> ledgers, List<CheckRequest> requests) {
        static final Index UNREAD = new Index(-1, Set.of(), List.of());
    }

    record CheckRequest(long ledgerId, String path) {}

    interface Transaction {
        void run(List<Op> changes) throws KeeperException, InterruptedException, IOException;
    }

    /** What a node's store should have. */
    record Holdings(long generation, Set<Long> ledgers) {}

    /** What the catalog stores about a node's store: its {@link StoreGeneration}, and whether it is being refilled. */
    private record Generation(long number, boolean refilling) {
        private static final String REFILLING = " refilling";

        static Generation decode(byte[] bytes) {
            String text = new String(bytes, US_ASCII);
            return new Generation(
                    text.isEmpty() ? 0 : Long.parseLong(text.replace(REFILLING, "")), text.endsWith(REFILLING));
        }

        byte[] encode() {
            return (number + (refilling ? REFILLING : "")).getBytes(US_ASCII);
        }
    }

    Catalog(NodeConfig config) {
        self = config.id();
        known = config.known();
        session = new CatalogSession(new ZooKeeperClient(config));
    }

    /** Sets the catalog up unless another node has, and binds this node to its cluster. It waits for ZooKeeper. */
    UUID join() throws IOException, InterruptedException {
        String root = Futures.awaitZooKeeper(() -> session.call(this::readOrCreateRoot));
        if (!root.startsWith(FORMAT)) {
            throw new IOException("The ledger catalog was written by a newer version of Windlass");
        }
        UUID cluster = IdentityRecord.parse(root);
        known.identity().bind(cluster, "The voters' metadata");
        return cluster;
    }

    /** Declares this node's zone, or that it has none, and learns those of the others. It waits for ZooKeeper. */
    void declareZone(int node) throws InterruptedException {
        Futures.awaitZooKeeper(() -> session.run(zooKeeper -> ZoneRegister.declare(zooKeeper, node, known)));
    }

    /** Learns of the zones that have been declared since this node last looked. */
    CompletableFuture<Zones> readZones() {
        return session.call(zooKeeper -> ZoneRegister.read(zooKeeper, known));
    }

    CompletableFuture<Versioned<LedgerMetadata>> create(LedgerMetadata metadata) {
        return session.call(zooKeeper -> {
            LedgerMetadata annotated = LedgerRecords.annotated(metadata);
            byte[] record = LedgerRecords.encode(annotated);
            String path = recordPath(metadata.getLedgerId());
            List<Op> changes = new ArrayList<>(List.of(createOp(path, record)));
            changes.addAll(indexNewHolders(metadata, annotated));
            String owned = ownerPath(LedgerRecords.owner(metadata).orElseThrow());
            createIfAbsent(zooKeeper, owned);
            changes.add(createOp(owned + "/" + metadata.getLedgerId(), new byte[0]));
            try {
                commit(zooKeeper, metadata, null, changes);
            } catch (KeeperException.NodeExistsException _) {
                boolean madeByEarlierAttempt = Arrays.equals(record, zooKeeper.getData(path, false, null));
                if (!madeByEarlierAttempt) {
                    throw new BKException.BKLedgerExistException();
                }
            }
            return new Versioned<>(annotated, new LongVersion(0));
        });
    }

    CompletableFuture<Versioned<LedgerMetadata>> read(long ledgerId) {
        return session.call(zooKeeper -> read(zooKeeper, ledgerId));
    }

    /** Reads many records in one request. It leaves out any that it does not find, which does not prove them deleted. */
    CompletableFuture<Map<Long, Versioned<LedgerMetadata>>> readFound(List<Long> ledgerIds) {
        return session.call(zooKeeper -> {
            zooKeeper.sync(ROOT);
            List<OpResult> found = zooKeeper.multi(
                    ledgerIds.stream().map(id -> Op.getData(recordPath(id))).toList());
            Map<Long, Versioned<LedgerMetadata>> records = new HashMap<>();
            for (int i = 0; i < found.size(); i++) {
                if (found.get(i) instanceof OpResult.GetDataResult data) {
                    records.put(ledgerIds.get(i), versioned(ledgerIds.get(i), data.getData(), data.getStat()));
                }
            }
            return records;
        });
    }

    /** Replaces a record that is still at version {@code current}, and asks some nodes to check their copies. */
    CompletableFuture<Versioned<LedgerMetadata>> update(LedgerMetadata metadata, Version current, Set<Integer> check) {
        return session.call(zooKeeper -> {
            long ledgerId = metadata.getLedgerId();
            if (metadata.isClosed()
                    && LedgerRecords.hasOneCopy(metadata)
                    && metadata.getLastEntryId() < lastConfirmed(zooKeeper, metadata)) {
                throw new BKException.BKLedgerRecoveryException();
            }
            int version = numberOf(current);
            LedgerMetadata annotated = LedgerRecords.annotated(metadata);
            List<Op> changes = new ArrayList<>();
            changes.add(Op.setData(recordPath(ledgerId), LedgerRecords.encode(annotated), version));
            changes.addAll(indexNewHolders(metadata, annotated));
            Collection<Integer> asked =
                    LedgerRecords.endsRecovery(metadata) ? LedgerRecords.lastNodes(metadata) : check;
            asked.forEach(node -> changes.add(createOp(indexPath(node, ledgerId) + "." + version, new byte[0])));
            try {
                commit(zooKeeper, metadata, current, changes);
            } catch (KeeperException.BadVersionException _) {
                throw new BKException.BKMetadataVersionException();
            } catch (KeeperException.NoNodeException _) {
                throw new BKException.BKNoSuchLedgerExistsOnMetadataServerException();
            }
            return new Versioned<>(annotated, new LongVersion(version + 1L));
        });
    }

    /** Notes that the only copy of a ledger has synced an entry. The ledger can then not be closed without it. */
    CompletableFuture<Void> noteConfirmed(LedgerMetadata metadata, long entryId) {
        byte[] note = Long.toString(entryId).getBytes(US_ASCII);
        return session.run(zooKeeper -> zooKeeper.setData(soleCopyPath(metadata), note, ANY_VERSION));
    }

    /** Returns the last entry that was {@linkplain #noteConfirmed noted}, or -1. */
    CompletableFuture<Long> lastConfirmed(LedgerMetadata metadata) {
        return session.call(zooKeeper -> lastConfirmed(zooKeeper, metadata));
    }

    CompletableFuture<Void> delete(long ledgerId) {
        return session.run(zooKeeper -> {
            while (true) {
                try {
                    Versioned<LedgerMetadata> record = read(zooKeeper, ledgerId);
                    List<Op> changes = new ArrayList<>();
                    changes.add(Op.delete(recordPath(ledgerId), numberOf(record.getVersion())));
                    for (int node : LedgerRecords.holders(record.getValue())) {
                        changes.add(Op.delete(indexPath(node, ledgerId), ANY_VERSION));
                    }
                    LedgerRecords.owner(record.getValue())
                            .ifPresent(owner -> changes.add(Op.delete(ownerPath(owner) + "/" + ledgerId, ANY_VERSION)));
                    zooKeeper.multi(changes);
                    return;
                } catch (BKException.BKNoSuchLedgerExistsOnMetadataServerException
                        | KeeperException.NoNodeException _) {
                    return;
                } catch (KeeperException.BadVersionException _) {
                    // The ledger may have gained a holder, so read it again.
                }
            }
        });
    }

    /** Returns an owner's ledgers. The list may be a little stale. */
    CompletableFuture<List<Long>> ownedBy(String owner) {
        return session.call(zooKeeper -> {
            try {
                return zooKeeper.getChildren(ownerPath(owner), false).stream()
                        .map(Long::valueOf)
                        .toList();
            } catch (KeeperException.NoNodeException _) {
                return List.of();
            }
        });
    }

    /**
     * Returns the list of a node's ledgers, which may be a little stale. It costs one small read while {@code last} is
     * current.
     */
    CompletableFuture<Index> index(int node, Index last) {
        return session.childrenChangedAt(indexPath(node))
                .thenCompose(version -> version.equals(OptionalLong.of(last.version()))
                        ? CompletableFuture.completedFuture(last)
                        : session.call(zooKeeper -> list(zooKeeper, node)));
    }

    /** Returns the list of a node's ledgers, with every change made before this call. */
    CompletableFuture<Index> currentIndex(int node) {
        return session.call(zooKeeper -> {
            awaitQuorum(zooKeeper);
            return list(zooKeeper, node);
        });
    }

    /** Like {@link #currentIndex}, for a store that is about to open. */
    CompletableFuture<Holdings> holdingsOf(int node) {
        return session.call(zooKeeper -> {
            awaitQuorum(zooKeeper);
            return new Holdings(
                    generation(zooKeeper, node, new Stat()).number(),
                    list(zooKeeper, node).ledgers());
        });
    }

    CompletableFuture<Long> generationOf(int node) {
        return session.call(zooKeeper -> {
            awaitQuorum(zooKeeper);
            return generation(zooKeeper, node, new Stat()).number();
        });
    }

    /** Like {@link #generationOf}, without a write. A leader that has been deposed may show an earlier one. */
    CompletableFuture<Long> glanceAtGenerationOf(int node) {
        return session.call(zooKeeper -> {
            zooKeeper.sync(ROOT);
            return generation(zooKeeper, node, new Stat()).number();
        });
    }

    /** Raises a node's {@link StoreGeneration} by one if it is still {@code current}, and returns what it is then. */
    CompletableFuture<Long> raiseGeneration(int node, long current, Runnable beforeWrite) {
        return session.call(zooKeeper ->
                replaceGeneration(zooKeeper, node, current, new Generation(current + 1, false), beforeWrite));
    }

    /**
     * Notes that a node's store is being refilled, and tells whether the stores of all {@code nodes} are. Of several
     * that ask, the last sees the notes of the others.
     */
    CompletableFuture<Boolean> areAllRefilling(int node, long current, List<Integer> nodes) {
        return session.call(zooKeeper -> {
            replaceGeneration(zooKeeper, node, current, new Generation(current, true), () -> {});
            for (int other : nodes) {
                if (!generation(zooKeeper, other, new Stat()).refilling()) {
                    return false;
                }
            }
            return true;
        });
    }

    /** Returns those of some ledgers that certainly have no record. */
    CompletableFuture<Set<Long>> deletedAmong(List<Long> ledgerIds) {
        return session.call(zooKeeper -> {
            awaitQuorum(zooKeeper);
            // Ask for all ledgers in one request, which is answered for each on its own. Listing children tests that a
            // record exists, and sends nothing, since it has none.
            List<OpResult> found = zooKeeper.multi(
                    ledgerIds.stream().map(id -> Op.getChildren(recordPath(id))).toList());
            Set<Long> deleted = new HashSet<>();
            for (int i = 0; i < found.size(); i++) {
                if (found.get(i) instanceof OpResult.ErrorResult error && error.getErr() == Code.NONODE.intValue()) {
                    deleted.add(ledgerIds.get(i));
                }
            }
            return deleted;
        });
    }

    CompletableFuture<Void> noteStraysReturned(int node) {
        return session.run(zooKeeper -> {
            createIfAbsent(zooKeeper, STRAYS_RETURNED);
            createIfAbsent(zooKeeper, STRAYS_RETURNED + "/" + node);
        });
    }

    /** Returns the nodes that have returned the {@link Strays} of all open ledgers. The set may be a little stale. */
    CompletableFuture<Set<Integer>> nodesThatReturnedStrays() {
        return session.call(zooKeeper -> zooKeeper.exists(STRAYS_RETURNED, false) == null
                ? Set.of()
                : zooKeeper.getChildren(STRAYS_RETURNED, false).stream()
                        .map(Integer::valueOf)
                        .collect(Collectors.toSet()));
    }

    /** Returns every ledger. That takes a read for each node, since one list of them all may be too large for a reply. */
    CompletableFuture<Set<Long>> allLedgers() {
        return session.call(zooKeeper -> {
            awaitQuorum(zooKeeper);
            Set<Long> ledgers = new HashSet<>();
            for (int node : known.lineup().nodes().toArray()) {
                ledgers.addAll(list(zooKeeper, node).ledgers());
            }
            return ledgers;
        });
    }

    CompletableFuture<Void> dismiss(List<CheckRequest> requests) {
        return session.run(zooKeeper -> dismiss(requests, deletions -> writeAsMember(zooKeeper, deletions)));
    }

    static void dismiss(List<CheckRequest> requests, Transaction transaction)
            throws KeeperException, InterruptedException, IOException {
        try {
            for (List<CheckRequest> some : Lists.partition(requests, DISMISSED_AT_ONCE)) {
                transaction.run(some.stream()
                        .map(request -> Op.delete(request.path(), ANY_VERSION))
                        .toList());
            }
        } catch (KeeperException.NoNodeException _) {
            // An earlier attempt has removed some of them. That has changed the index, so any others are found again.
        }
    }

    @Override
    public void close() {
        session.close();
    }

    /**
     * Stores a record, but only while this node's list of nodes is the latest. So no copy is ever sent to a machine that
     * has been replaced, and a ledger that has no copy on a retiring node never gets one.
     *
     * @param current the version of the record that is replaced, unless it is new
     */
    private void commit(ZooKeeper zooKeeper, LedgerMetadata metadata, @Nullable Version current, List<Op> changes)
            throws KeeperException, InterruptedException, IOException, BKException {
        while (true) {
            NodeList list = known.settledList();
            Set<Integer> barred = LedgerRecords.nodes(metadata);
            barred.removeIf(node -> list.is(node, NodeList.State.MEMBER));
            if (!barred.isEmpty() && current != null) {
                Versioned<LedgerMetadata> stored = read(zooKeeper, metadata.getLedgerId());
                if (numberOf(stored.getVersion()) != numberOf(current)) {
                    throw new BKException.BKMetadataVersionException();
                }
                barred.removeAll(LedgerRecords.nodes(stored.getValue()));
            }
            if (!barred.isEmpty()) {
                throw new BKException.BKNotEnoughBookiesException();
            }
            if (writeUnder(list, zooKeeper, changes)) {
                return;
            }
        }
    }

    /**
     * Makes changes in the name of this node's store, but only while this process is that node. One that was replaced during a pause
     * would otherwise speak for its successor.
     */
    private void writeAsMember(ZooKeeper zooKeeper, List<Op> changes)
            throws KeeperException, InterruptedException, IOException {
        NodeList list;
        do {
            list = known.list();
            if (!known.isListed(list)) {
                throw new IOException("This process has left the cluster, and is no longer node " + self);
            }
        } while (!writeUnder(list, zooKeeper, changes));
    }

    /** Makes changes if a list of nodes is the latest. Otherwise it learns the latest, and returns false. */
    private boolean writeUnder(NodeList list, ZooKeeper zooKeeper, List<Op> changes)
            throws KeeperException, InterruptedException {
        try {
            zooKeeper.multi(Stream.concat(Stream.of(Op.check(NODES, list.version())), changes.stream())
                    .toList());
            return true;
        } catch (KeeperException.BadVersionException e) {
            NodeRegister.refresh(zooKeeper, known);
            if (known.list().version() == list.version()) {
                throw e;
            }
            return false;
        }
    }

    private static Generation generation(ZooKeeper zooKeeper, int node, Stat stat)
            throws KeeperException, InterruptedException {
        return Generation.decode(zooKeeper.getData(indexPath(node), false, stat));
    }

    /**
     * Replaces a node's generation if it is {@code current}. A voter that lags can only show a lower number, so only
     * then is it read again after a transaction.
     */
    private long replaceGeneration(ZooKeeper zooKeeper, int node, long current, Generation next, Runnable beforeWrite)
            throws KeeperException, InterruptedException, IOException {
        while (true) {
            Stat stat = new Stat();
            long found = generation(zooKeeper, node, stat).number();
            if (found < current) {
                awaitQuorum(zooKeeper);
                found = generation(zooKeeper, node, stat).number();
            }
            if (found != current) {
                return found;
            }
            beforeWrite.run();
            try {
                writeAsMember(zooKeeper, List.of(Op.setData(indexPath(node), next.encode(), stat.getVersion())));
                return next.number();
            } catch (KeeperException.BadVersionException e) {
                // Try again only if another attempt was first, and not if the voters have an older list of nodes.
                if (zooKeeper.exists(indexPath(node), false).getVersion() == stat.getVersion()) {
                    throw e;
                }
            }
        }
    }

    private String readOrCreateRoot(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
        if (zooKeeper.exists(ROOT, false) == null) {
            List<Op> layout = new ArrayList<>();
            layout.add(createOp(ROOT, (FORMAT + IdentityRecord.draw()).getBytes(US_ASCII)));
            layout.add(createOp(RECORDS, new byte[0]));
            layout.add(createOp(NODES, new byte[0]));
            for (int node = 0; node < known.list().size(); node++) {
                layout.add(createIndex(node));
            }
            try {
                zooKeeper.multi(layout);
            } catch (KeeperException.NodeExistsException _) {
                // Another node was first.
            }
        }
        return new String(zooKeeper.getData(ROOT, false, null), US_ASCII);
    }

    private static Versioned<LedgerMetadata> read(ZooKeeper zooKeeper, long ledgerId)
            throws KeeperException, InterruptedException, IOException, BKException {
        zooKeeper.sync(ROOT);
        Stat stat = new Stat();
        byte[] record;
        try {
            record = zooKeeper.getData(recordPath(ledgerId), false, stat);
        } catch (KeeperException.NoNodeException _) {
            awaitQuorum(zooKeeper);
            try {
                record = zooKeeper.getData(recordPath(ledgerId), false, stat);
            } catch (KeeperException.NoNodeException _) {
                throw new BKException.BKNoSuchLedgerExistsOnMetadataServerException();
            }
        }
        return versioned(ledgerId, record, stat);
    }

    private static Versioned<LedgerMetadata> versioned(long ledgerId, byte[] record, Stat stat) throws IOException {
        return new Versioned<>(LedgerRecords.decode(ledgerId, record), new LongVersion(stat.getVersion()));
    }

    /**
     * Returns the last entry that was noted for a ledger's only copy, or -1. A cluster with one copy has one voter, so
     * this read is never stale.
     */
    private static long lastConfirmed(ZooKeeper zooKeeper, LedgerMetadata metadata)
            throws KeeperException, InterruptedException, BKException {
        try {
            byte[] note = zooKeeper.getData(soleCopyPath(metadata), false, null);
            return note.length == 0 ? -1 : Long.parseLong(new String(note, US_ASCII));
        } catch (KeeperException.NoNodeException _) {
            throw new BKException.BKNoSuchLedgerExistsOnMetadataServerException();
        }
    }

    static Index list(ZooKeeper zooKeeper, int node) throws KeeperException, InterruptedException {
        Stat stat = new Stat();
        Set<Long> ledgers = new HashSet<>();
        List<CheckRequest> requests = new ArrayList<>();
        for (String name : zooKeeper.getChildren(indexPath(node), false, stat)) {
            int dot = name.indexOf('.');
            if (dot < 0) {
                ledgers.add(Long.parseLong(name));
            } else {
                requests.add(new CheckRequest(Long.parseLong(name, 0, dot, 10), indexPath(node) + "/" + name));
            }
        }
        return new Index(stat.getPzxid(), ledgers, requests);
    }

    /**
     * Makes an empty transaction, after which reads are current. ZooKeeper's {@code sync} is not enough, since a
     * deposed leader still answers it.
     */
    static void awaitQuorum(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
        zooKeeper.multi(List.of(Op.check("/", ANY_VERSION)));
    }

    private static List<Op> indexNewHolders(LedgerMetadata before, LedgerMetadata annotated) {
        Set<Integer> added = LedgerRecords.holders(annotated);
        added.removeAll(LedgerRecords.holders(before));
        return added.stream()
                .map(node -> createOp(indexPath(node, before.getLedgerId()), new byte[0]))
                .toList();
    }

    private static void createIfAbsent(ZooKeeper zooKeeper, String path) throws KeeperException, InterruptedException {
        try {
            if (zooKeeper.exists(path, false) == null) {
                zooKeeper.multi(List.of(createOp(path, new byte[0])));
            }
        } catch (KeeperException.NodeExistsException _) {
            // Another call was first.
        }
    }

    static Op createIndex(int node) {
        return createOp(indexPath(node), new byte[0]);
    }

    static Op createOp(String path, byte[] data) {
        return Op.create(path, data, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
    }

    private static int numberOf(Version version) {
        return Math.toIntExact(((LongVersion) version).getLongVersion());
    }

    static String recordPath(long ledgerId) {
        return RECORDS + "/" + ledgerId;
    }

    private static String soleCopyPath(LedgerMetadata metadata) {
        return indexPath(LedgerRecords.lastNodes(metadata).getFirst(), metadata.getLedgerId());
    }

    private static String ownerPath(String owner) {
        return ROOT + "/owned-by-" + owner;
    }

    private static String indexPath(int node) {
        return NODES + "/" + node;
    }

    private static String indexPath(int node, long ledgerId) {
        return indexPath(node) + "/" + ledgerId;
    }
}
