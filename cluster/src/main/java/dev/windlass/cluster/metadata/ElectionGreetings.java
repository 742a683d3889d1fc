package dev.windlass.cluster.metadata;

import dev.windlass.cluster.Greeting;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthServer;

/**
 * Begins each of the election's connections with the caller's {@link Greeting}. ZooKeeper counts the votes that come back as those of
 * the voter that it meant to call, so one whose address had gone to another would be counted twice.
 *
 * <p>Its other ports need none. A follower names itself and takes the state of whichever voter leads its cluster, and any voter may
 * serve a client. {@link Replica} and {@link Session} check the cluster.
 */
record ElectionGreetings(NodeConfig config) implements QuorumAuthLearner, QuorumAuthServer {
    /**
     * Returns the "host name" to give ZooKeeper for a voter, which is its number. That name is all that ZooKeeper
     * passes on about the voter that it calls, and it has no other use for it.
     */
    static String nameOf(int voter) {
        return Integer.toString(voter);
    }

    @Override
    public void authenticate(Socket calling, String name) throws IOException {
        calling.getOutputStream().write(Greeting.of(config, Integer.parseInt(name), Port.ZOOKEEPER_ELECTION));
    }

    @Override
    public void authenticate(Socket accepted, DataInputStream in) throws IOException {
        Greeting.read(in, config, Port.ZOOKEEPER_ELECTION).requireSameCluster(config);
    }

    @Override
    public void shutdown() {}
}
