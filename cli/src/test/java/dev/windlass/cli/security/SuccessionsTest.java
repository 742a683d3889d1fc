package dev.windlass.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.NodeTls;
import dev.windlass.cluster.Successions;
import dev.windlass.knownbugs.KnownBug;
import dev.windlass.server.security.Credentials;
import dev.windlass.server.security.NodeSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Host d takes the place of b, and then e that of c. Host a judges who may offer it a list. */
class SuccessionsTest {
    private static final UUID CLUSTER = new UUID(1, 1);

    private final NodeList first = list(0, "a", "b", "c");
    private final NodeList second = list(2, "a", "d", "c");
    private final NodeList third = list(4, "a", "d", "e");

    @TempDir
    private Path directory;

    @BeforeEach
    void issue() throws IOException {
        credentials("own").issue(List.of("a", "b", "c", "d", "e"), List.of(), Duration.ofDays(1));
        credentials("other").issue(List.of("c"), List.of(), Duration.ofDays(1));
    }

    @Test
    void eachVotersWordLeadsOnFromAnyEarlierList() throws IOException {
        NodeList latest = by("d").sign(by("c").sign(first, second), third);

        assertThat(mayOffer("e", first, latest)).isTrue();
        assertThat(mayOffer("e", second, NodeList.FORMAT.decode(NodeList.FORMAT.encode(latest))))
                .isTrue();
        assertThat(mayOffer("b", second, latest)).isFalse();
    }

    @Test
    void onlyAVoterOfThisClusterAndAuthorityCounts() throws IOException {
        assertThat(mayOffer("d", first, by("d").sign(first, second))).isFalse();
        assertThat(mayOffer("d", first, new Successions(tls("own", "c"), new UUID(2, 2)).sign(first, second)))
                .isFalse();
        assertThat(mayOffer("d", first, new Successions(tls("other", "c"), CLUSTER).sign(first, second)))
                .isFalse();
    }

    @Test
    void aWordCannotBeAlteredOrUsedAfterItsHostHasLeftAgain() throws IOException {
        NodeList signed = by("c").sign(first, second);
        NodeList.Succession word = signed.successions().getFirst();
        var altered = new NodeList.Succession(2, third.addresses(), word.certificate(), word.signature());
        var damaged = new NodeList.Succession(2, third.addresses(), "?", "");

        assertThat(mayOffer("e", first, third.with(List.of(altered, damaged)))).isFalse();
        assertThat(mayOffer("d", list(4, "a", "b", "c"), signed)).isFalse();
    }

    /** Release 0.5.0 has let d in, so no voter that a knows has given its word for d. */
    @Test
    @KnownBug(fails = "whether a true voter is heard")
    void aVoterThatAnEarlierReleaseHasLetInIsHeard() throws IOException {
        assertThat(mayOffer("d", first, by("d").sign(second, third)))
                .as("whether a true voter is heard")
                .isTrue();
    }

    private boolean mayOffer(String host, NodeList known, NodeList offered) throws IOException {
        return by("a").leadTo(tls("own", host).certificate(), known, offered);
    }

    private Successions by(String host) throws IOException {
        return new Successions(tls("own", host), CLUSTER);
    }

    private NodeTls tls(String authority, String host) throws IOException {
        return new NodeSecurity(credentials(authority).folderOf(host), host).tls();
    }

    private Credentials credentials(String authority) {
        return new Credentials(directory.resolve(authority));
    }

    private static NodeList list(int version, String... hosts) {
        List<NodeList.Entry> entries = Stream.of(hosts)
                .map(host -> new NodeList.Entry(new NodeAddress(host, 7400), NodeList.State.MEMBER))
                .toList();
        return new NodeList(1, version, version / 2, entries, NodeList.Step.NONE, List.of());
    }
}
