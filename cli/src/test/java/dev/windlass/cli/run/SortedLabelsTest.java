package dev.windlass.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.Labels;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortedLabelsTest {
    private static final List<String> PIECES = List.of("a", "b", "7", "é", "😀", "account");

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 30, 20_000})
    void idsOfAllKindsAndLengthsComeInTheirOwnOrder(int count) {
        Random random = new Random(count);
        List<AccountId> ids =
                Stream.generate(() -> randomId(random)).distinct().limit(count).toList();
        Stream<Labels> pages = ids.stream()
                .gather(Gatherers.windowFixed(700))
                .map(page -> AccountIds.of(page.toArray(AccountId[]::new)))
                .map(page -> new Labels(page, page, new long[0]));

        List<AccountId> accounts = new ArrayList<>();
        List<AccountId> labels = new ArrayList<>();
        SortedLabels.of(pages.iterator()).forEachRemaining(page -> {
            for (int row = 0; row < page.accounts().size(); row++) {
                accounts.add(page.accounts().get(row));
                labels.add(page.labels().get(row));
            }
        });

        assertThat(accounts).isEqualTo(ids.stream().sorted().toList()).isEqualTo(labels);
    }

    private static AccountId randomId(Random random) {
        return random.nextInt(4) == 0
                ? AccountId.of(random.nextLong() >> random.nextInt(Long.SIZE))
                : AccountId.parse(random.ints(1 + random.nextInt(8), 0, PIECES.size())
                        .mapToObj(PIECES::get)
                        .collect(Collectors.joining()));
    }
}
