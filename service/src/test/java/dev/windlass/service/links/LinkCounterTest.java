package dev.windlass.service.links;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.link.AccountId;
import dev.windlass.engine.loop.Shelf;
import dev.windlass.fixtures.MemoryScratch;
import dev.windlass.server.input.Encoding;
import dev.windlass.service.links.LinkCounter.Count;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkCounterTest {
    @ParameterizedTest
    @CsvSource({"0, 10, 0", "50, 10, 2", "300000, 1000000000, 1000", "300000, 5000, 2", "140000, 3, 1"})
    void agreesWithAPlainCount(int links, int accounts, int textOneIn) {
        Random random = new Random(links + accounts);
        Map<String, Long> expected = new HashMap<>();
        StringBuilder csv = new StringBuilder();
        for (int link = 0; link < links; link++) {
            List<String> ends = Stream.generate(() -> id(random, accounts, textOneIn))
                    .limit(2)
                    .toList();
            ends.stream().distinct().forEach(id -> expected.merge(id, 1L, Long::sum));
            csv.append(String.join(",", ends)).append(",0,card\n");
        }

        LinkCounter counter = new LinkCounter(links, new Shelf(new MemoryScratch()));
        counter.add(
                LinkBodies.decode(Encoding.CSV, csv.toString().getBytes(UTF_8)).rows());

        assertThat(counter.busiest(1_000))
                .isEqualTo(expected.entrySet().stream()
                        .map(entry -> new Count(AccountId.parse(entry.getKey()), entry.getValue()))
                        .sorted(Comparator.comparingLong((Count count) -> -count.links())
                                .thenComparing(Count::account))
                        .limit(1_000)
                        .toList());
    }

    private static String id(Random random, int accounts, int textOneIn) {
        int number = random.nextInt(1 + random.nextInt(accounts));
        return random.nextInt(textOneIn) == 0 ? "0".repeat(1 + number % 100) + number : Integer.toString(number);
    }
}
