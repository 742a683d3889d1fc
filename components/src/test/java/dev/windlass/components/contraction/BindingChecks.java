package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.LinkReader;
import dev.windlass.components.read.RingReader;
import dev.windlass.components.read.TaggedLabels;
import dev.windlass.components.testing.BindingOracle.Distinct;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;

/** Compares what one window says of full accounts, and of links that bind, with the oracle. */
final class BindingChecks {
    private static final int ACCOUNTS_WITH_LINKS_READ = 6;

    private BindingChecks() {}

    static void assertExact(RetractingRun run, int window, Random random) {
        RetractingRun.Truth truth = run.truth(window);
        LinkReader links = Contraction.linkReader(run.runner.open(window));
        Map<AccountId, Long> listed = new HashMap<>();
        links.fullAccounts()
                .forEachRemaining(page -> page.forEach(full ->
                        assertThat(listed.put(full.account(), full.window())).isNull()));
        assertThat(listed).as("the full accounts of window %d", window).isEqualTo(truth.full());

        List<AccountId> ids = truth.rings().keySet().stream().sorted().toList();
        if (ids.isEmpty()) {
            return;
        }
        RingReader rings = Contraction.reader(run.runner.open(window));
        AccountIds all = AccountIds.of(ids.toArray(AccountId[]::new));
        for (TaggedLabels found :
                List.of(rings.lookupWithTags(all), rings.lookupAsync(all).join())) {
            assertThat(found.full().stream().mapToObj(ids::get).collect(Collectors.toSet()))
                    .isEqualTo(truth.full().keySet());
        }
        Set<Distinct> binding = truth.links().stream()
                .map(link -> Distinct.of(link.src(), link.dst(), link.kind()))
                .collect(Collectors.toSet());
        for (int read = 0; read < ACCOUNTS_WITH_LINKS_READ; read++) {
            AccountId id = ids.get(random.nextInt(ids.size()));
            assertThat(rings.lookupWithTags(AccountIds.of(id)).full().get(0))
                    .isEqualTo(truth.full().containsKey(id));
            for (LinkReader.DistinctLink link : links.links(id, null, LinkReader.MAX_LINKS, null)
                    .orElseThrow()
                    .links()) {
                assertThat(link.binds())
                        .as("whether %s of %s binds in window %d", link, id, window)
                        .isEqualTo(binding.contains(Distinct.of(id, link.neighbour(), link.kind())));
            }
        }
    }
}
