package dev.windlass.components.contraction.query;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.RingReader.History;
import dev.windlass.components.read.RingReader.Merge;
import dev.windlass.components.read.RingReader.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out one path or one history from all {@link JoiningLinks} of a ring. */
final class RingTree {
    record Join(long window, Link link) {}

    /**
     * A ring at the end of some window. {@code founder} is the account at which its history starts, found by following
     * its largest part back through each window.
     */
    private record Ring(AccountId label, long size, Member founder) {}

    /** A link that joined, with the rings that its two accounts were in before the link's window. */
    private record Meeting(Join join, Ring ofSrc, Ring ofDst) {}

    private static final Comparator<Ring> LARGEST_FIRST =
            Comparator.<Ring>comparingLong(ring -> -ring.size).thenComparingLong(ring -> ring.label.key());

    private final Map<AccountId, Member> members = new HashMap<>();
    private final List<Join> joins;

    /** {@code arrivals} has the window in which each member arrived. {@code joins} must have the oldest link first. */
    RingTree(Map<AccountId, Long> arrivals, List<Join> joins) {
        this.joins = joins;
        arrivals.forEach((id, window) -> members.put(id, new Member(id, window)));
        for (Join join : joins) {
            member(join.link.src()).joins.add(join);
            member(join.link.dst()).joins.add(join);
        }
    }

    Path path(AccountId from, AccountId to) {
        leadAllTo(member(to));
        List<Link> links = new ArrayList<>();
        Member at = member(from);
        for (Join exit = at.exit; exit != null; exit = at.exit) {
            links.add(exit.link);
            at = otherEnd(exit, at);
        }
        return new Path(true, links, true);
    }

    History history(int limit) {
        List<Meeting> meetings = new ArrayList<>();
        joins.stream()
                .collect(Collectors.groupingBy(Join::window, TreeMap::new, Collectors.toList()))
                .values()
                .forEach(ofWindow -> meetings.addAll(replay(ofWindow)));
        Ring whole = member(joins.getFirst().link.src()).top().ring;
        leadAllTo(whole.founder);
        List<Merge> merges = new ArrayList<>();
        for (Meeting meeting : meetings.reversed()) {
            Join join = meeting.join;
            boolean leavesSrc = join.equals(member(join.link.src()).exit);
            Ring part = leavesSrc ? meeting.ofSrc : meeting.ofDst;
            if (member(leavesSrc ? join.link.src() : join.link.dst()).reachedIn == join.window) {
                merges.add(new Merge(join.window, part.label, part.size, join.link));
            }
        }
        return new History(
                whole.label,
                whole.size,
                formedWindow(whole.founder),
                merges.stream().limit(limit).toList(),
                merges.size() > limit,
                true);
    }

    /**
     * Returns the window in which the ring was formed, or null if its first account is older than its first link. That account may
     * have been retracted in between, which a rebuild does not record.
     */
    private static @Nullable Long formedWindow(Member founder) {
        return founder.arrival == founder.joins.getFirst().window ? founder.arrival : null;
    }

    /** Merges the rings that one window's links joined, and returns each link with the rings that it met. */
    private List<Meeting> replay(List<Join> ofWindow) {
        long window = ofWindow.getFirst().window;
        List<Meeting> meetings = ofWindow.stream()
                .map(join -> new Meeting(
                        join,
                        member(join.link.src()).top().ring,
                        member(join.link.dst()).top().ring))
                .toList();
        ofWindow.forEach(join ->
                member(join.link.src()).top().parent = member(join.link.dst()).top());
        meetings.stream()
                .flatMap(meeting -> Stream.of(meeting.ofSrc, meeting.ofDst))
                .distinct()
                .collect(Collectors.groupingBy(part -> part.founder.top()))
                .forEach((top, parts) -> top.ring = new Ring(
                        Collections.min(parts.stream().map(Ring::label).toList()),
                        parts.stream().mapToLong(Ring::size).sum(),
                        parts.stream()
                                .filter(part -> part.founder.arrival < window)
                                .min(LARGEST_FIRST)
                                .orElse(parts.getFirst())
                                .founder));
        return meetings;
    }

    private void leadAllTo(Member goal) {
        for (Deque<Member> open = new ArrayDeque<>(List.of(goal)); !open.isEmpty(); ) {
            Member near = open.pop();
            for (Join join : near.joins) {
                if (!join.equals(near.exit)) {
                    Member far = otherEnd(join, near);
                    if (far.exit != null) {
                        throw new IllegalStateException("The links that joined a component form a cycle");
                    }
                    far.exit = join;
                    far.reachedIn = Math.max(near.reachedIn, join.window);
                    open.push(far);
                }
            }
        }
    }

    private Member otherEnd(Join join, Member end) {
        return member(join.link.src().equals(end.id) ? join.link.dst() : join.link.src());
    }

    private Member member(AccountId id) {
        return Objects.requireNonNull(members.get(id));
    }

    private static final class Member {
        final AccountId id;
        final long arrival;
        final List<Join> joins = new ArrayList<>(2);

        // The first link on this member's path to the account that is being sought, and the window of the newest link
        // on that path.
        @Nullable
        Join exit;

        long reachedIn = Long.MIN_VALUE;

        // The member's parent in a union-find structure over the links that have been replayed so far. ring is up to
        // date only for a member that is its own parent.
        Member parent = this;
        Ring ring;

        Member(AccountId id, long arrival) {
            this.id = id;
            this.arrival = arrival;
            ring = new Ring(id, 1, this);
        }

        Member top() {
            Member top = this;
            while (!top.parent.equals(top)) {
                top.parent = top.parent.parent;
                top = top.parent;
            }
            return top;
        }
    }
}
