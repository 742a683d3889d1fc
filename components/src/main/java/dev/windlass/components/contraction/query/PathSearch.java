package dev.windlass.components.contraction.query;

import dev.windlass.api.PublishedWindow;
import dev.windlass.components.read.RingReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the path between two connected accounts in the spanning forest of the hooks' links, as a proof-producing
 * union-find explains an equality (Nieuwenhuis and Oliveras). The latest hook between two accounts is the one that
 * joined them, so its link is on their path. That leaves a smaller <em>gap</em>, a stretch of the path that is not
 * known yet, on each side of the link. All gaps share each round of questions.
 */
final class PathSearch implements AutoCloseable {
    /** The heap for one fetched hook, with its gap and its entry in the map. */
    private static final int BYTES_PER_HOOK = 300;

    /**
     * A search that needs more hooks than this reserves the memory for the longest path at once. So if many run together, some are
     * refused early, and the rest can finish.
     */
    private static final int HOOKS_OF_A_SHORT_PATH = 512;

    private final PublishedWindow window;
    private final long root;
    private final Map<Long, Hook> hooks = new HashMap<>();
    private int hooksIfLong;
    private long heldBytes;

    PathSearch(PublishedWindow window, long root) {
        this.window = window;
        this.root = root;
    }

    /** Returns the hooks whose links lead from one address to another, or null if there are too many. */
    @Nullable
    List<Hook> between(long from, long to) {
        return between(from, List.of(), to);
    }

    /**
     * Like {@link #between(long, long)}, for a path that must take the given {@code bypasses}, in order. Those are
     * links that are not hooks.
     */
    @Nullable
    List<Hook> between(long from, List<Crossing> bypasses, long to) {
        hooksIfLong = RingReader.MAX_PATH_LINKS;
        Gap first = new Gap(from, to);
        List<Gap> gaps = new ArrayList<>(List.of(first));
        bypasses.forEach(bypass -> gaps.add(gaps.getLast().splitAt(bypass)));
        if (!split(gaps, RingReader.MAX_PATH_LINKS - bypasses.size())) {
            return null;
        }
        List<Hook> path = new ArrayList<>();
        for (Gap gap = first; gap.next != null; gap = gap.next) {
            path.add(gap.exit);
        }
        return path;
    }

    /** Returns all hooks that this search has fetched. */
    List<Hook> fetched() {
        return List.copyOf(hooks.values());
    }

    /**
     * Finds the links within some gaps, splitting each gap at every link found. It stops soon after {@code limit}
     * links, and tells whether the gaps had no more than that.
     */
    boolean split(List<Gap> gaps, int limit) {
        int[] links = {0};
        search(limit < 0 ? List.of() : gaps, (gap, latest) -> {
            Gap rest = gap.splitAt(latest);
            return ++links[0] > limit ? List.of() : List.of(gap, rest);
        });
        return links[0] <= limit;
    }

    /** Frees heap by dropping the hooks that have been fetched, if they are many. */
    void makeRoom() {
        if (hooks.size() > RingReader.MAX_PATH_LINKS / 2) {
            hooks.clear();
        }
    }

    /**
     * The {@linkplain Parts part} of a ring, that is the earlier ring or new account, that a link leads out of.
     *
     * @param top the part's root. That need not be the account which has the link as its hook: the link may start in another part
     *     that was attached below it first, or may lead the other way.
     * @param end the link's account in that part
     */
    record Side(long top, long end) {}

    /**
     * Returns, for each hook, the part of the ring that its link leads out of, when it is followed towards the account that
     * {@code goals} gives.
     */
    List<Side> partsLeftBy(List<Hook> links, ToLongFunction<Hook> goals) {
        Map<Gap, Hook> wanted = new LinkedHashMap<>();
        links.forEach(link -> wanted.put(new Gap(link.nearAccount(), goals.applyAsLong(link)), link));
        search(wanted.keySet(), (gap, latest) -> {
            int order = Hook.OLDEST_FIRST.compare(latest.hook, Objects.requireNonNull(wanted.get(gap)));
            gap.splitAt(latest);
            return order > 0 ? List.of(gap) : List.of();
        });
        List<Long> accounts = new ArrayList<>();
        wanted.forEach((gap, link) -> accounts.add(link.equals(gap.exit) ? link.nearAccount() : link.farAccount()));
        List<Long> ends = List.copyOf(accounts);
        for (Set<Long> missing = climbParts(accounts, links);
                !missing.isEmpty();
                missing = climbParts(accounts, links)) {
            fetch(missing);
        }
        return IntStream.range(0, ends.size())
                .mapToObj(index -> new Side(accounts.get(index), ends.get(index)))
                .toList();
    }

    @Override
    public void close() {
        window.release(heldBytes);
    }

    /**
     * Moves each account up along its hooks, as long as those lie within the part that its link joined. Returns the
     * accounts whose hooks must be fetched to go further.
     */
    private Set<Long> climbParts(List<Long> accounts, List<Hook> links) {
        Set<Long> missing = new HashSet<>();
        for (int index = 0; index < accounts.size(); index++) {
            Hook hook = hooks.get(accounts.get(index));
            for (; hook != null && hook.isInsidePartJoinedBy(links.get(index)); hook = hooks.get(hook.target())) {
                accounts.set(index, hook.target());
            }
            if (hook == null && accounts.get(index) != root) {
                missing.add(accounts.get(index));
            }
        }
        return missing;
    }

    private void fetch(Set<Long> accounts) {
        int count = hooks.size() + accounts.size();
        long bytes = (long) BYTES_PER_HOOK * (count > HOOKS_OF_A_SHORT_PATH ? Math.max(count, hooksIfLong) : count);
        if (bytes > heldBytes) {
            window.hold(bytes - heldBytes);
            heldBytes = bytes;
        }
        Map<Long, Hook> fetched = HookReads.fetch(window, accounts);
        if (fetched.isEmpty()) {
            throw new IllegalStateException("The stored hooks do not join two accounts of one component");
        }
        hooks.putAll(fetched);
    }

    /**
     * Finds the latest hook between the ends of each gap that is not empty, and passes both to {@code visitor}. It then
     * does the same for the gaps that the visitor returns.
     */
    private void search(Collection<Gap> gaps, BiFunction<Gap, Crossing, List<Gap>> visitor) {
        Deque<Gap> open = new ArrayDeque<>(gaps);
        while (true) {
            Set<Long> missing = new HashSet<>();
            Deque<Gap> blocked = new ArrayDeque<>();
            while (!open.isEmpty()) {
                Gap gap = open.pop();
                if (gap.from != gap.to) {
                    latestHook(gap, missing)
                            .ifPresentOrElse(latest -> open.addAll(visitor.apply(gap, latest)), () -> blocked.add(gap));
                }
            }
            if (blocked.isEmpty()) {
                return;
            }
            fetch(missing);
            open.addAll(blocked);
        }
    }

    /**
     * Returns the latest hook between a gap's ends. If the hooks fetched so far do not connect them, it adds the
     * accounts whose hooks are needed to {@code missing}, and returns nothing.
     */
    private Optional<Crossing> latestHook(Gap gap, Set<Long> missing) {
        List<Long> aboveFrom = ancestors(gap.from);
        List<Long> aboveTo = ancestors(gap.to);
        if (!aboveFrom.getLast().equals(aboveTo.getLast())) {
            Collections.addAll(missing, aboveFrom.getLast(), aboveTo.getLast());
            missing.remove(root);
            return Optional.empty();
        }
        while (!aboveFrom.isEmpty() && !aboveTo.isEmpty() && aboveFrom.getLast().equals(aboveTo.getLast())) {
            aboveFrom.removeLast();
            aboveTo.removeLast();
        }
        List<Hook> between = new ArrayList<>();
        aboveFrom.forEach(address -> between.add(hooks.get(address)));
        aboveTo.forEach(address -> between.add(hooks.get(address)));
        Hook latest = Collections.max(between, Hook.OLDEST_FIRST);
        return Optional.of(
                between.indexOf(latest) < aboveFrom.size()
                        ? new Crossing(latest.nearAccount(), latest, latest.farAccount())
                        : new Crossing(latest.farAccount(), latest, latest.nearAccount()));
    }

    /** Returns an address and those above it, as far as their hooks have been fetched. */
    private List<Long> ancestors(long address) {
        List<Long> ancestors = new ArrayList<>(List.of(address));
        for (Hook hook = hooks.get(address); hook != null; hook = hooks.get(hook.target())) {
            ancestors.add(hook.target());
        }
        return ancestors;
    }

    /** A hook's link, with its accounts in the order in which the path passes them. */
    record Crossing(long before, Hook hook, long after) {}

    /** A stretch of the path whose links are not known yet. The link of {@code exit} leads to the next stretch. */
    static final class Gap {
        final long from;
        long to;

        @Nullable
        Hook exit;

        @Nullable
        Gap next;

        Gap(long from, long to) {
            this.from = from;
            this.to = to;
        }

        /** Ends this gap just before a link on the path, and returns a new gap for the stretch after that link. */
        Gap splitAt(Crossing crossing) {
            Gap rest = new Gap(crossing.after, to);
            rest.exit = exit;
            rest.next = next;
            to = crossing.before;
            exit = crossing.hook;
            next = rest;
            return rest;
        }
    }
}
