package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.KnownNodes;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.OutOfStepException;
import dev.windlass.cluster.metadata.ZooKeeperClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * The agreed {@link NodeList}. It is kept in the {@link Catalog}, as the value of the parent of the nodes' indexes and
 * under that znode's version, so that each change of a ledger can depend on it.
 */
public final class NodeRegister {
    private static final int RECORDS_PER_CALL = 100;

    /**
     * Two empty znodes that space out restarts. ZooKeeper notes when each was last written, by its leader's clock,
     * which gives the time of the last restart and the present.
     */
    private static final String RESTART_TURN = "/restart-turn";

    private static final String RESTART_CLOCK = "/restart-clock";

    private static final String NEVER_AGREED =
            "The voters have never agreed on its list of nodes, so its directory is from a copy of the cluster that has run on,"
                    + " or their metadata is old. Put back the right directories. To take the voters' list, delete the file 'nodes' in its data directory";

    private final KnownNodes known;
    private final CatalogSession session;

    public NodeRegister(KnownNodes known, ZooKeeperClient voters) {
        this.known = known;
        this.session = new CatalogSession(voters);
    }

    /** Updates this node's list of nodes from one voter, which may lag, for the price of one small read. */
    public CompletableFuture<Void> glance() {
        return session.run(zooKeeper -> refresh(zooKeeper, known));
    }

    /** Returns the list with every change that was confirmed before this call. */
    public NodeList read() throws IOException, InterruptedException {
        Futures.await(session.run(zooKeeper -> {
            Catalog.awaitQuorum(zooKeeper);
            refresh(zooKeeper, known);
        }));
        return known.list();
    }

    /**
     * Stores the list that follows {@code before}, and tells whether {@code before} was still the latest. It may return
     * false although an earlier try of this call succeeded.
     */
    public boolean replace(NodeList before, NodeList after) throws IOException, InterruptedException {
        List<Op> changes = new ArrayList<>();
        changes.add(Op.setData(Catalog.NODES, NodeList.FORMAT.encode(after), before.version()));
        for (int node = before.size(); node < after.size(); node++) {
            changes.add(Catalog.createIndex(node));
        }
        return Futures.await(session.call(zooKeeper -> {
            try {
                zooKeeper.multi(changes);
                return true;
            } catch (KeeperException.BadVersionException _) {
                return false;
            }
        }));
    }

    /**
     * Takes the cluster's one permission to restart a node, unless somebody has taken it within {@code length}. It may
     * return false although an earlier try of this call succeeded.
     */
    public boolean takeRestartTurn(Duration length) throws IOException, InterruptedException {
        return Futures.await(session.call(zooKeeper -> {
            try {
                if (zooKeeper.exists(RESTART_TURN, false) == null) {
                    zooKeeper.multi(List.of(createEmpty(RESTART_TURN), createEmpty(RESTART_CLOCK)));
                    return true;
                }
                long now = zooKeeper.setData(RESTART_CLOCK, new byte[0], -1).getMtime();
                Stat last = zooKeeper.exists(RESTART_TURN, false);
                // A clock that has been put back must not bar restarts until it has caught up.
                if (Math.abs(now - last.getMtime()) < length.toMillis()) {
                    return false;
                }
                zooKeeper.setData(RESTART_TURN, new byte[0], last.getVersion());
                return true;
            } catch (KeeperException.NodeExistsException | KeeperException.BadVersionException _) {
                return false;
            }
        }));
    }

    private static Op createEmpty(String path) {
        return Op.create(path, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
    }

    /** Tells whether no ledger has a copy on a node. That stays so for a retiring one, which is given no new copies. */
    public boolean isDrained(int node) throws IOException, InterruptedException {
        Catalog.Index index = Futures.await(session.call(zooKeeper -> {
            Catalog.awaitQuorum(zooKeeper);
            return Catalog.list(zooKeeper, node);
        }));
        List<Long> ledgers = List.copyOf(index.ledgers());
        for (int first = 0; first < ledgers.size(); first += RECORDS_PER_CALL) {
            List<Long> some = ledgers.subList(first, Math.min(first + RECORDS_PER_CALL, ledgers.size()));
            if (Futures.await(session.call(zooKeeper -> holdsAny(zooKeeper, node, some)))) {
                return false;
            }
        }
        // Drop the node's requests to check copies, which would stay for good once it is gone.
        Futures.await(session.run(zooKeeper -> Catalog.dismiss(index.requests(), zooKeeper::multi)));
        return true;
    }

    static void refresh(ZooKeeper zooKeeper, KnownNodes known) throws KeeperException, InterruptedException {
        NodeList own = known.list();
        Stat stat = zooKeeper.exists(Catalog.NODES, false);
        if (stat != null) {
            ZoneRegister.follow(zooKeeper, stat, known);
        }
        if (stat == null || (stat.getVersion() <= own.version() && known.isConfirmed(own))) {
            return;
        }
        if (stat.getVersion() < own.version()) {
            Catalog.awaitQuorum(zooKeeper);
        }
        byte[] stored = zooKeeper.getData(Catalog.NODES, false, stat);
        if (stat.getVersion() > own.version()
                || (stat.getVersion() == own.version() && own.agreesWith(NodeList.FORMAT.decode(stored)))) {
            known.adoptConfirmed(NodeList.FORMAT.decode(stored));
        } else {
            known.depart(new OutOfStepException(NEVER_AGREED).departure());
        }
    }

    private static boolean holdsAny(ZooKeeper zooKeeper, int node, List<Long> ledgerIds)
            throws KeeperException, InterruptedException, IOException {
        Catalog.awaitQuorum(zooKeeper);
        for (long ledgerId : ledgerIds) {
            try {
                byte[] record = zooKeeper.getData(Catalog.recordPath(ledgerId), false, null);
                if (LedgerRecords.nodes(LedgerRecords.decode(ledgerId, record)).contains(node)) {
                    return true;
                }
            } catch (KeeperException.NoNodeException _) {
                // The ledger has been deleted since the node's list was read.
            }
        }
        return false;
    }
}
