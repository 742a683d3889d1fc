package dev.windlass.cluster.ledgers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyGroupsTest {
    private static final int POINTS = 3_000;

    @Test
    void everyGroupSpansAsManyDomainsAsThereCanBeAndADomainsNodesGetEqualShares() {
        Random random = new Random(1);
        for (int round = 0; round < 300; round++) {
            List<List<Integer>> domains = domainsOf(
                    random.ints(random.nextInt(1, 7), 1, random.nextInt(2, 12)).toArray());
            int nodes = domains.stream().mapToInt(List::size).sum();
            int copies = Math.min(3, nodes);
            CopyGroups groups = new CopyGroups(domains, copies);

            assertThat(groups.all()).hasSizeLessThanOrEqualTo(nodes).allSatisfy(group -> {
                assertThat(Set.copyOf(group)).hasSize(copies);
                assertThat(domains.stream().filter(domain -> !Collections.disjoint(domain, group)))
                        .hasSize(Math.min(copies, domains.size()));
            });
            double[] shares = shares(groups, nodes);
            domains.forEach(domain -> assertThat(domain)
                    .allSatisfy(node ->
                            assertThat(shares[node]).isPositive().isCloseTo(shares[domain.getFirst()], within(0.002))));
        }
    }

    @Test
    void nodesGetEqualSharesUnlessADomainIsOverAThirdOfThem() {
        assertThat(shares(new CopyGroups(domainsOf(3, 3, 2, 1, 1), 3), 10))
                .containsOnly(new double[] {0.3}, within(0.002));
    }

    @Test
    void equalZonesMakeGroupsThatShareNoNode() {
        assertThat(new CopyGroups(domainsOf(7, 7, 7), 3).all()).hasSize(7);
    }

    /** With copies placed at random, these starts would wait about four times of five. */
    @ParameterizedTest
    @CsvSource({"195, 3, 0.04", "200, 3, 0.07", "995, 10, 0.18"})
    void aFewMissingNodesRarelyHoldTwoCopiesOfALedger(int nodes, int missing, double mostOften) {
        CopyGroups groups =
                new CopyGroups(domainsOf(IntStream.range(0, nodes).map(_ -> 1).toArray()), 3);
        Random random = new Random(1);
        int waits = 0;
        for (int start = 0; start < POINTS; start++) {
            Set<Integer> late =
                    random.ints(0, nodes).distinct().limit(missing).boxed().collect(Collectors.toSet());
            waits += groups.all().stream()
                            .anyMatch(group ->
                                    group.stream().filter(late::contains).count() > 1)
                    ? 1
                    : 0;
        }
        assertThat((double) waits / POINTS).isLessThan(mostOften);
    }

    private static double[] shares(CopyGroups groups, int nodes) {
        double[] shares = new double[nodes];
        for (int point = 0; point < POINTS; point++) {
            groups.at((double) point / POINTS).forEach(node -> shares[node] += 1.0 / POINTS);
        }
        return shares;
    }

    private static List<List<Integer>> domainsOf(int... sizes) {
        List<List<Integer>> domains = new ArrayList<>();
        int first = 0;
        for (int size : sizes) {
            domains.add(IntStream.range(first, first + size).boxed().toList());
            first += size;
        }
        return domains;
    }
}
