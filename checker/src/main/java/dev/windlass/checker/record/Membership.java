package dev.windlass.checker.record;

import dev.windlass.checker.history.Event;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps the clients' list of nodes the same as the cluster's, while nodes are added, retired and replaced. */
final class Membership {
    private final Nodes nodes;
    private final Consumer<Event> history;

    /** The numbers of the nodes whose addresses are known. A URL that spells its address in another way is not here. */
    private final Map<String, Integer> numberByAddress = new HashMap<>();

    private @Nullable Roster first;
    private long version;

    Membership(Nodes nodes, Consumer<Event> history) {
        this.nodes = nodes;
        this.history = history;
    }

    void refresh() throws InterruptedException {
        Roster.ask(nodes).ifPresent(this::follow);
    }

    void follow(Roster roster) {
        if (first == null) {
            first = roster;
            for (int node : nodes.members()) {
                roster.at(nodes.url(node).getAuthority())
                        .ifPresent(entry -> numberByAddress.put(entry.address(), node));
            }
        } else if (roster.version() < version) {
            return;
        }
        version = roster.version();
        var members = new TreeSet<>(nodes.members());
        members.removeAll(numberByAddress.values());
        for (Roster.Entry entry : roster.entries()) {
            boolean wasThere =
                    first.at(entry.address()).filter(Roster.Entry::isMember).isPresent();
            if (!wasThere && !entry.state().equals("retired")) {
                URI url = URI.create(nodes.url(0).getScheme() + "://" + entry.address());
                numberByAddress.computeIfAbsent(entry.address(), _ -> nodes.meet(url));
            }
            if (entry.isMember() && numberByAddress.containsKey(entry.address())) {
                members.add(numberByAddress.get(entry.address()));
            }
        }
        List<Integer> now = List.copyOf(members);
        if (!now.equals(nodes.members()) && !now.isEmpty()) {
            nodes.setMembers(now);
            history.accept(new Event.Resized(Clock.nowUs(), now));
        }
    }
}
