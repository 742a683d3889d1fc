package dev.windlass.checker.record;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.record.Roster.Entry;
import dev.windlass.client.Login;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Nothing here opens a connection. */
class MembershipTest {
    private static final Entry FIRST = new Entry(0, "127.0.0.1:1", "member");
    private static final Entry SECOND = new Entry(1, "127.0.0.1:2", "member");

    private final List<Event> history = new ArrayList<>();

    @AutoClose
    private final Nodes nodes = new Nodes(
            List.of(URI.create("https://127.0.0.1:1"), URI.create("https://localhost:2")),
            Duration.ofSeconds(1),
            Login.NONE,
            history::add);

    private final Membership membership = new Membership(nodes, history::add);

    @Test
    void aNodeIsKnownOnceExpectedAndGetsLinksWhileItIsAMember() {
        follow(1, FIRST, SECOND, new Entry(2, "127.0.0.1:3", "expected"));
        assertThat(nodes.url(2)).hasToString("https://127.0.0.1:3");
        assertThat(nodes.members()).containsExactly(0, 1);

        follow(2, FIRST, SECOND, new Entry(2, "127.0.0.1:3", "retiring"));
        assertThat(nodes.members()).containsExactly(0, 1, 2);

        follow(3, FIRST, SECOND, new Entry(2, "127.0.0.1:3", "retired"));
        assertThat(nodes.members()).containsExactly(0, 1);
        assertThat(history).hasSize(2);
    }

    @Test
    void aReplacedNodeDoesNotComeBackThroughAnOlderReply() {
        follow(1, FIRST, SECOND);
        follow(2, new Entry(0, "127.0.0.1:3", "member"), SECOND);
        follow(1, FIRST, SECOND);

        assertThat(nodes.members()).containsExactly(1, 2);
        assertThat(nodes.count()).isEqualTo(3);
    }

    private void follow(long version, Entry... entries) {
        membership.follow(new Roster(version, false, "", "", List.of(entries)));
    }
}
