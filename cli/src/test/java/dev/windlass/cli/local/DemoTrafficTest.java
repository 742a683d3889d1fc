package dev.windlass.cli.local;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Link;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DemoTrafficTest {
    private final DemoTraffic traffic = new DemoTraffic(1);
    private final List<Link> links = LongStream.range(0, 100)
            .mapToObj(traffic::nextBatch)
            .flatMap(List::stream)
            .toList();

    @Test
    void theProxyIsTheBusiestAccount() {
        Map<String, Long> counts = links.stream()
                .flatMap(link -> Stream.of(link.src(), link.dst()))
                .collect(groupingBy(account -> account, counting()));

        assertThat(Collections.max(counts.entrySet(), comparingLong(Map.Entry::getValue))
                        .getKey())
                .isEqualTo(DemoTraffic.PROXY);
    }

    @Test
    void newMulesKeepPayingTheCollector() {
        assertThat(links)
                .filteredOn(link -> link.dst().equals(DemoTraffic.COLLECTOR))
                .extracting(Link::src)
                .hasSize(10)
                .doesNotHaveDuplicates();
    }

    @Test
    void everyLinkHasAKind() {
        assertThat(links).extracting(Link::kind).containsOnly("card", "device", "ip", "transfer");
    }
}
