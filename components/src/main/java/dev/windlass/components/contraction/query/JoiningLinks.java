package dev.windlass.components.contraction.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.common.Root;
import dev.windlass.components.contraction.removal.FiledHooks;
import dev.windlass.components.contraction.removal.FiledHooks.Joint;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Joins;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.Returns;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.RingReader.Members;
import dev.windlass.components.read.RingReader.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gathers the links that first joined a small ring, after a rebuild has chosen its hooks anew. They are its members'
 * {@link FiledHooks} and present hooks, as far as the link store still has those sightings. Such a link stays the
 * earliest between its two sides whatever else is removed. So if they span the ring, they are its tree.
 */
final class JoiningLinks {
    /** Takes rows of (id, number), and answers with (address, window in which the account arrived, number, time since which it is full). */
    static final Query MEMBERS = new Query("arrivals-of-members", Routing.BY_KEY, JoiningLinks::members);

    /**
     * Takes addresses, and answers with each account's links that once joined two rings, as the fields of a
     * {@link Joint}.
     */
    static final Query JOINTS = new Query("joints-of-members", Routing.BY_ADDRESS, JoiningLinks::joints);

    private static final int ASKED_AT_ONCE = PairLinks.ASKED_AT_ONCE;
    private static final int BYTES_PER_ACCOUNT = 800;

    private static final Comparator<Joint> OLDEST_FIRST = Comparator.comparingLong(Joint::window)
            .thenComparingLong(Joint::time)
            .thenComparingLong(Joint::tieBreaker)
            .thenComparingLong(Joint::src)
            .thenComparingLong(Joint::dst);

    private final PublishedWindow window;
    private final Map<Long, AccountId> ids = new HashMap<>();
    private final Map<AccountId, Long> arrivals = new HashMap<>();
    private final Map<Long, Long> fullSince = new HashMap<>();
    private final SortedSet<Joint> joints = new TreeSet<>(OLDEST_FIRST);

    private JoiningLinks(PublishedWindow window) {
        this.window = window;
    }

    /**
     * Builds a ring's tree of joining links and applies {@code reader} to it. Returns nothing if the ring is too large, or some of
     * its links had to be chosen anew.
     */
    static <T> Optional<T> read(PublishedWindow window, Root root, Function<RingTree, T> reader) {
        return readAmong(window, root.size(), links -> links.addMembers(root), reader);
    }

    /**
     * Returns the path by the links that first joined the ring. Those are mostly among the accounts of {@code other}, any path
     * between the two, which spares reading the whole ring.
     */
    static Optional<Path> path(PublishedWindow window, Root root, AccountId from, AccountId to, List<Link> other) {
        AccountId[] near = other.stream()
                .flatMap(link -> Stream.of(link.src(), link.dst()))
                .distinct()
                .toArray(AccountId[]::new);
        Function<RingTree, Path> reader = tree -> tree.path(from, to);
        Optional<Path> direct = near.length > ASKED_AT_ONCE || root.size() > FiledHooks.LARGEST_RING
                ? Optional.empty()
                : readAmong(window, near.length, links -> links.add(AccountIds.of(near)), reader);
        return direct.or(() -> read(window, root, reader));
    }

    private static <T> Optional<T> readAmong(
            PublishedWindow window, long accounts, Consumer<JoiningLinks> gather, Function<RingTree, T> reader) {
        if (accounts > FiledHooks.LARGEST_RING) {
            return Optional.empty();
        }
        window.hold(BYTES_PER_ACCOUNT * accounts);
        try {
            JoiningLinks links = new JoiningLinks(window);
            gather.accept(links);
            return links.tree().map(reader);
        } finally {
            window.release(BYTES_PER_ACCOUNT * accounts);
        }
    }

    private void addMembers(Root root) {
        String cursor = null;
        do {
            Members page = new MemberPages(window, root).page(ASKED_AT_ONCE, cursor);
            add(page.members());
            cursor = page.next();
        } while (cursor != null);
    }

    private Optional<RingTree> tree() {
        List<Joint> inside = joints.stream()
                .filter(joint -> binds(joint.src(), joint) && binds(joint.dst(), joint))
                .toList();
        List<RingTree.Join> left = new ArrayList<>();
        for (int from = 0; from < inside.size() && inside.size() >= ids.size() - 1; from += ASKED_AT_ONCE) {
            addThoseLeft(inside.subList(from, Math.min(inside.size(), from + ASKED_AT_ONCE)), left);
        }
        return left.size() == ids.size() - 1 ? Optional.of(new RingTree(arrivals, left)) : Optional.empty();
    }

    /** Tells whether one end of a link is among the accounts, and was not full then. Release 0.7.0 joined some links of ids that were. */
    private boolean binds(long account, Joint joint) {
        return Binding.admitsBy(fullSince.getOrDefault(account, Long.MIN_VALUE), joint.time());
    }

    private void add(AccountIds members) {
        Rows request = new Rows(2, members.size());
        IntStream.range(0, members.size()).forEach(row -> request.set(request.addCopy(members.rows(), row), 1, row));
        Rows addresses = new Rows(1, members.size());
        ask(MEMBERS, request, (answer, row) -> {
            AccountId id = members.get((int) answer.get(row, 2));
            ids.put(answer.get(row, 0), id);
            arrivals.put(id, answer.get(row, 1));
            fullSince.put(answer.get(row, 0), answer.get(row, 3));
            addresses.add(answer.get(row, 0));
        });
        ask(
                JOINTS,
                addresses,
                (answer, row) -> joints.add(new Joint(
                        answer.get(row, 0),
                        answer.get(row, 1),
                        answer.get(row, 2),
                        answer.get(row, 3),
                        answer.get(row, 4))));
    }

    /**
     * Adds those of some joining links whose sightings the link store still has to {@code out}. A pair may have several kinds, and
     * the stored tie-breaker picks the right one.
     */
    private void addThoseLeft(List<Joint> some, List<RingTree.Join> out) {
        Rows request = PairLinks.newRequest();
        for (int number = 0; number < some.size(); number++) {
            Joint joint = some.get(number);
            PairLinks.addJoint(
                    request,
                    joint,
                    Objects.requireNonNull(ids.get(joint.src())),
                    Objects.requireNonNull(ids.get(joint.dst())),
                    number);
        }
        Link[] links = new Link[some.size()];
        ask(PairLinks.KINDS, request, (answer, row) -> {
            int number = (int) answer.get(row, 0);
            Joint joint = some.get(number);
            links[number] = new Link(
                    Objects.requireNonNull(ids.get(joint.src())),
                    Objects.requireNonNull(ids.get(joint.dst())),
                    joint.time(),
                    new String(answer.copyBytes(row), UTF_8));
        });
        IntStream.range(0, links.length)
                .filter(number -> links[number] != null)
                .forEach(number -> out.add(new RingTree.Join(some.get(number).window(), links[number])));
    }

    private void ask(Query query, Rows request, ObjIntConsumer<Rows> consumer) {
        for (Rows answer : request.isEmpty() ? List.<Rows>of() : window.ask(query, request)) {
            IntStream.range(0, answer.size()).forEach(row -> consumer.accept(answer, row));
        }
    }

    private static Rows members(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        int[] slots = IntStream.range(0, request.size())
                .map(row -> accounts.find(
                        request.get(row, 0), request.bytes(), request.bytesOffset(row), request.bytesLength(row)))
                .toArray();
        long[] arrivals = Returns.arrivalsOf(state, slots);
        Binding binding = Binding.of(state);
        Rows answer = new Rows(4, request.size());
        for (int row = 0; row < request.size(); row++) {
            answer.add(
                    Keys.address(state.partition(), slots[row]),
                    arrivals[row],
                    request.get(row, 1),
                    binding.fullSince(slots[row]));
        }
        return answer;
    }

    private static Rows joints(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        Joins joins = new Joins(state);
        SortedSet<Integer> slots = new TreeSet<>();
        IntStream.range(0, request.size()).forEach(row -> slots.add(Keys.addressIndex(request.get(row, 0))));
        List<Joint> found = new ArrayList<>(FiledHooks.of(state, slots));
        for (int slot : slots) {
            int node = Nodes.of(accounts, slot);
            if (!Forest.isRoot(accounts, node)) {
                Joint.of(joins, Forest.hook(accounts, node)).ifPresent(found::add);
            }
        }
        Rows answer = new Rows(5, found.size());
        found.forEach(joint ->
                answer.set(answer.add(joint.window(), joint.time(), joint.tieBreaker(), joint.src()), 4, joint.dst()));
        return answer;
    }
}
