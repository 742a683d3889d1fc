package dev.windlass.cluster.ledgers;

import io.netty.util.HashedWheelTimer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.apache.bookkeeper.client.BKException.BKNotEnoughBookiesException;
import org.apache.bookkeeper.client.BookiesHealthInfo;
import org.apache.bookkeeper.client.DistributionSchedule.WriteSet;
import org.apache.bookkeeper.client.EnsemblePlacementPolicy;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.feature.FeatureProvider;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.net.DNSToSwitchMapping;
import org.apache.bookkeeper.proto.BookieAddressResolver;
import org.apache.bookkeeper.stats.StatsLogger;

/** Gives BookKeeper's client the choices of {@link Peers}. The client creates it by reflection. */
final class Placement implements EnsemblePlacementPolicy {
    @SuppressWarnings("NullAway.Init") // The client calls initialize first.
    private Peers peers;

    @Override
    public EnsemblePlacementPolicy initialize(
            ClientConfiguration settings,
            Optional<DNSToSwitchMapping> racks,
            HashedWheelTimer timer,
            FeatureProvider features,
            StatsLogger stats,
            BookieAddressResolver addresses) {
        peers = ClientSettings.attached(settings, Peers.class);
        return this;
    }

    @Override
    public PlacementResult<List<BookieId>> newEnsemble(
            int size, int writeQuorum, int ackQuorum, Map<String, byte[]> custom, Set<BookieId> excluded)
            throws BKNotEnoughBookiesException {
        List<Integer> chosen = peers.chooseAll(Peers.nodesOf(excluded)).orElseThrow(BKNotEnoughBookiesException::new);
        return PlacementResult.of(chosen.stream().map(Peers::bookieOf).toList(), PlacementPolicyAdherence.MEETS_STRICT);
    }

    @Override
    public PlacementResult<BookieId> replaceBookie(
            int size,
            int writeQuorum,
            int ackQuorum,
            Map<String, byte[]> custom,
            List<BookieId> ensemble,
            BookieId failed,
            Set<BookieId> excluded) {
        peers.failed(Peers.nodeOf(failed));
        List<BookieId> others =
                ensemble.stream().filter(bookie -> !bookie.equals(failed)).toList();
        // Fail unchecked, which ends the ledger. The client swallows the checked exception if it has just replaced
        // another bookie, and then waits for ever for the failed one, without sending it anything.
        int chosen = peers.choose(Peers.nodesOf(others), Peers.nodesOf(excluded))
                .orElseThrow(() -> new CompletionException(new BKNotEnoughBookiesException()));
        return PlacementResult.of(Peers.bookieOf(chosen), PlacementPolicyAdherence.MEETS_STRICT);
    }

    @Override
    public WriteSet reorderReadSequence(List<BookieId> ensemble, BookiesHealthInfo health, WriteSet order) {
        List<Integer> nodes = Peers.nodesOf(ensemble);
        List<Integer> sorted = peers.inReadOrder(IntStream.range(0, order.size())
                .mapToObj(i -> nodes.get(order.get(i)))
                .toList());
        for (int i = 0; i < sorted.size(); i++) {
            order.set(i, nodes.indexOf(sorted.get(i)));
        }
        return order;
    }

    @Override
    public WriteSet reorderReadLACSequence(List<BookieId> ensemble, BookiesHealthInfo health, WriteSet order) {
        return reorderReadSequence(ensemble, health, order);
    }

    @Override
    public Set<BookieId> onClusterChanged(Set<BookieId> writable, Set<BookieId> readOnly) {
        return Set.of();
    }

    @Override
    public void registerSlowBookie(BookieId bookie, long entryId) {}

    @Override
    public void uninitalize() {}
}
