package dev.windlass.engine.exchange;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One member's part in one hop.
 *
 * @param number tells this hop's frames from all others of the same superstep
 * @param nextHolders for each partition, the member to which its messages go
 * @param bringsTotal whether what is heard already includes this member's own tally
 */
record Hop(int number, int[] targets, int[] senders, int[] nextHolders, boolean bringsTotal) {
    static List<Hop> allOf(Routes routes, int firstNumber, int self, int[] memberOfPartition) {
        return IntStream.range(0, routes.hops())
                .mapToObj(hop -> new Hop(
                        firstNumber + hop,
                        routes.targets(hop, self),
                        routes.senders(hop, self),
                        Arrays.stream(memberOfPartition)
                                .map(receiver -> routes.next(hop, self, receiver))
                                .toArray(),
                        routes.bringsTotal(hop, self)))
                .toList();
    }
}
