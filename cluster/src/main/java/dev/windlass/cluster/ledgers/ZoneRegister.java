package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.KnownNodes;
import dev.windlass.engine.platform.Zones;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * The zone that each node was last started with, as the name of an empty znode beside the nodes' indexes. So a thousand nodes can
 * declare theirs at once, and the read that follows the list of nodes also shows a change of zones.
 */
final class ZoneRegister {
    private static final Pattern NAME = Pattern.compile("zone-(\\d+)-(.+)");

    private ZoneRegister() {}

    /** Declares a node's zone, in place of what an earlier process of that node has declared. */
    static void declare(ZooKeeper zooKeeper, int node, KnownNodes known) throws KeeperException, InterruptedException {
        Optional<String> wanted = known.ownZone();
        Catalog.awaitQuorum(zooKeeper);
        Optional<String> stored = read(zooKeeper, known).of(node);
        if (!stored.equals(wanted)) {
            List<Op> changes = new ArrayList<>();
            stored.ifPresent(zone -> changes.add(Op.delete(pathOf(node, zone), -1)));
            wanted.ifPresent(zone -> changes.add(Catalog.createOp(pathOf(node, zone), new byte[0])));
            zooKeeper.multi(changes);
            var _ = read(zooKeeper, known);
        }
    }

    /** Reads the zones if they have changed. {@code parent} describes {@link Catalog#NODES}. */
    static void follow(ZooKeeper zooKeeper, Stat parent, KnownNodes known)
            throws KeeperException, InterruptedException {
        if (parent.getPzxid() > known.zonesVersion()) {
            var _ = read(zooKeeper, known);
        }
    }

    static Zones read(ZooKeeper zooKeeper, KnownNodes known) throws KeeperException, InterruptedException {
        Stat parent = new Stat();
        Map<Integer, String> byNode = new HashMap<>();
        for (String child : zooKeeper.getChildren(Catalog.NODES, false, parent)) {
            Matcher name = NAME.matcher(child);
            if (name.matches()) {
                byNode.put(Integer.valueOf(name.group(1)), name.group(2).intern());
            }
        }
        Zones zones = new Zones(byNode);
        known.adoptZones(zones, parent.getPzxid());
        return zones;
    }

    private static String pathOf(int node, String zone) {
        return Catalog.NODES + "/zone-" + node + "-" + zone;
    }
}
