package dev.windlass.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Node 2 moves from host c to d and back. A voter with a disk from in between needs c's word to learn that. */
class ReturnedHostTest {
    private static final List<String> HOST = List.of("c");

    private final NodeList away = version(2, "d", "c");
    private final NodeList back = version(4, "c", "c", "d");
    private final KnownNodes known = new KnownNodes(0, version(0, "c"));

    @Test
    void aMembersLaterListLetsTheHostBeHeard() {
        known.noteServed();
        known.adopt(away);
        known.considerUnconfirmed(1, version(0, "c"));
        assertThat(known.hasLeft(HOST)).isTrue();

        known.considerUnconfirmed(1, back);
        assertThat(known.list()).isEqualTo(away);
        assertThat(known.hasLeft(HOST)).isFalse();

        known.considerUnconfirmed(2, back);
        assertThat(known.list()).isEqualTo(back);
    }

    @Test
    void theRunningVotersOutweighSuchAList() {
        known.noteServed();
        known.adoptConfirmed(away);
        known.considerUnconfirmed(1, back);

        assertThat(known.hasLeft(HOST)).isTrue();
    }

    @Test
    void aHostInAMembersLaterListCountsOnlyUntilTheVotersHaveAnswered() {
        assertThat(known.hasNodeOn(List.of("d"))).isFalse();
        known.noteServed();
        known.considerUnconfirmed(1, away);
        assertThat(known.hasNodeOn(List.of("d"))).isTrue();

        known.noteCaughtUp();

        assertThat(known.hasNodeOn(List.of("d"))).isFalse();
    }

    @Test
    void anEmptiedMachineKnowsWhyItIsNotLetIn() {
        KnownNodes emptied = new KnownNodes(2, version(0, "c"));
        assertThat(emptied.whyNotListed()).isEmpty();

        emptied.adopt(away);
        assertThat(emptied.whyNotListed().orElseThrow()).startsWith("Node 2 is at d:7400");
    }

    private static NodeList version(int version, String last, String... formerHosts) {
        List<NodeList.Entry> entries = Stream.of("a", "b", last)
                .map(host -> new NodeList.Entry(new NodeAddress(host, 7400), NodeList.State.MEMBER))
                .toList();
        return new NodeList(1, version, version / 2, entries, NodeList.Step.NONE, List.of(formerHosts));
    }
}
