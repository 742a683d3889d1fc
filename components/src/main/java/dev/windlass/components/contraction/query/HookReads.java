package dev.windlass.components.contraction.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Era;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.contraction.store.Joins;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Fetches the hooks of attached accounts, and turns their links' addresses into ids. */
final class HookReads {
    /**
     * Takes an account's address, and answers with its hook: an {@link Edge}, and then the fields below. A root has no hook, and
     * gets no row.
     */
    static final Query HOOKS = new Query("hooks-by-account", Routing.BY_ADDRESS, HookReads::hooks);

    /** Takes addresses, and answers with rows of (id, address). */
    static final Query IDS = new Query("ids", Routing.BY_ADDRESS, HookReads::ids);

    /**
     * Takes rows of (an account's address, a {@linkplain Era#moment moment}, number). It answers with (the account's
     * node at that moment, whether it still has that node, number).
     */
    static final Query NODES = new Query("nodes-at-moment", Routing.BY_ADDRESS, HookReads::nodes);

    /** Finds the account that each node belongs to. It takes nodes' addresses, and answers with rows of (account, node). */
    static final Query ACCOUNTS = new Query("accounts-of-nodes", Routing.BY_ADDRESS, HookReads::accounts);

    private static final int ERA = Edge.WIDTH;
    private static final int AGE = Edge.WIDTH + 1;
    private static final int ORDER = Edge.WIDTH + 2;
    private static final int MAY_HAVE_MOVED = Edge.WIDTH + 3;
    private static final int ADDRESS = Edge.WIDTH + 4;
    private static final List<Hook.Age> AGES = List.of(Hook.Age.values());

    private HookReads() {}

    static Map<Long, Hook> fetch(PublishedWindow window, Collection<Long> addresses) {
        List<Long> unresolved = new ArrayList<>();
        Map<Long, Hook> hooks = askByAddress(window, HOOKS, addresses, (rows, row) -> {
            if (rows.get(row, MAY_HAVE_MOVED) != 0) {
                unresolved.add(rows.get(row, ADDRESS));
            }
            return read(rows, row);
        });
        if (!unresolved.isEmpty()) {
            resolve(window, unresolved, hooks);
        }
        return hooks;
    }

    /** Replaces the accounts in some hooks by the nodes that they had when each hook was made. */
    private static void resolve(PublishedWindow window, List<Long> addresses, Map<Long, Hook> hooks) {
        Rows request = new Rows(3);
        for (long address : addresses) {
            Hook hook = Objects.requireNonNull(hooks.get(address));
            request.add(hook.nearAccount(), hook.moment(), request.size());
            request.add(hook.farAccount(), hook.moment(), request.size());
        }
        long[] nodes = new long[request.size()];
        boolean[] current = new boolean[request.size()];
        for (Rows answer : window.ask(NODES, request)) {
            for (int row = 0; row < answer.size(); row++) {
                nodes[(int) answer.get(row, 2)] = answer.get(row, 0);
                current[(int) answer.get(row, 2)] = answer.get(row, 1) != 0;
            }
        }
        for (int near = 0; near < nodes.length; near += 2) {
            long address = addresses.get(near / 2);
            hooks.put(
                    address,
                    Objects.requireNonNull(hooks.get(address))
                            .between(
                                    nodes[near],
                                    nodes[near + 1],
                                    current[near] && current[near + 1] ? Hook.Standing.STAYED : Hook.Standing.MOVED));
        }
    }

    private static Rows nodes(Rows request, PartitionView state) {
        Nodes accounts = (Nodes) state.table(Forest.ACCOUNTS);
        Rows answer = new Rows(3, request.size());
        for (int row = 0; row < request.size(); row++) {
            int node = accounts.nodeAt(Keys.addressIndex(request.get(row, 0)), request.get(row, 1));
            answer.add(
                    Keys.address(state.partition(), node), Nodes.isEmpty(accounts, node) ? 0 : 1, request.get(row, 2));
        }
        return answer;
    }

    /**
     * Returns each hook's link with its accounts' ids. For a window of an early release it is
     * {@linkplain EarliestLinks replaced by the pair's earliest}.
     */
    static List<Link> links(PublishedWindow window, List<Hook> hooks) {
        return spellOut(window, EarliestLinks.of(window, hooks));
    }

    static List<Link> spellOut(PublishedWindow window, List<Hook.StoredLink> links) {
        List<Long> addresses = links.stream()
                .flatMap(link -> Stream.of(link.src(), link.dst()))
                .distinct()
                .toList();
        Map<Long, AccountId> ids = idsAt(window, addresses);
        return links.stream()
                .map(link -> new Link(
                        Objects.requireNonNull(ids.get(link.src())),
                        Objects.requireNonNull(ids.get(link.dst())),
                        link.time(),
                        link.kind()))
                .toList();
    }

    /**
     * Returns those of some hooks whose links still hold: neither account has left the ring, and the hook's sighting has not been
     * removed.
     */
    static Set<Hook> leftAmong(PublishedWindow window, List<Hook> hooks) {
        Set<Hook> left = new HashSet<>(hooks);
        left.removeIf(hook -> hook.standing() == Hook.Standing.MOVED);
        List<Hook> inDoubt = hooks.stream()
                .filter(hook -> hook.standing() == Hook.Standing.STAYED)
                .toList();
        List<Optional<Hook.StoredLink>> found =
                PairLinks.leftOf(window, inDoubt.stream().map(Hook::link).toList());
        for (int index = 0; index < inDoubt.size(); index++) {
            if (!found.get(index).equals(Optional.of(inDoubt.get(index).link()))) {
                left.remove(inDoubt.get(index));
            }
        }
        return left;
    }

    static Map<Long, AccountId> idsAt(PublishedWindow window, Collection<Long> addresses) {
        return askByAddress(window, IDS, addresses, (rows, row) -> AccountId.read(rows, row, 0));
    }

    /**
     * Maps each node's address to its account's. They are the same except for the extra nodes of accounts that have changed rings,
     * so only those are asked for.
     */
    static Map<Long, Long> accountsOf(PublishedWindow window, List<Long> nodes) {
        List<Long> extra = nodes.stream()
                .filter(node -> Nodes.isExtra(Keys.addressIndex(node)))
                .distinct()
                .toList();
        Map<Long, Long> accounts = new HashMap<>();
        nodes.forEach(node -> accounts.put(node, node));
        if (!extra.isEmpty()) {
            accounts.putAll(askByAddress(window, ACCOUNTS, extra, (rows, row) -> rows.get(row, 0)));
        }
        return accounts;
    }

    /** Asks a query whose answers end with the address that they are about. */
    static <T> Map<Long, T> askByAddress(
            PublishedWindow window, Query query, Collection<Long> addresses, BiFunction<Rows, Integer, T> read) {
        Rows request = new Rows(1, addresses.size());
        addresses.forEach(request::add);
        Map<Long, T> values = new HashMap<>();
        for (Rows answer : window.ask(query, request)) {
            for (int row = 0; row < answer.size(); row++) {
                values.put(answer.get(row, answer.width() - 1), read.apply(answer, row));
            }
        }
        return values;
    }

    private static Hook read(Rows hooks, int row) {
        return new Hook(
                hooks.get(row, ERA),
                AGES.get((int) hooks.get(row, AGE)),
                hooks.get(row, ORDER),
                hooks.get(row, Edge.TIE_BREAKER),
                Handle.address(hooks.get(row, Edge.FAR)),
                Edge.account(hooks, row, Edge.NEAR_ACCOUNT),
                Edge.account(hooks, row, Edge.FAR_ACCOUNT),
                Edge.isSrc(hooks.get(row, Edge.NEAR_ACCOUNT)),
                new Hook.StoredLink(
                        Edge.src(hooks, row),
                        Edge.dst(hooks, row),
                        hooks.get(row, Edge.TIME),
                        new String(hooks.copyBytes(row), UTF_8)),
                Hook.Standing.AS_JOINED);
    }

    private static Rows hooks(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        Joins joins = new Joins(state);
        Rows answer = new Rows(ADDRESS + 1);
        for (int row = 0; row < request.size(); row++) {
            int slot = Keys.addressIndex(request.get(row, 0));
            if (!Forest.isRoot(accounts, slot)) {
                answer.set(addHook(joins, Forest.hook(accounts, slot), answer), ADDRESS, request.get(row, 0));
                answer.set(answer.size() - 1, MAY_HAVE_MOVED, accounts instanceof Nodes ? 1 : 0);
            }
        }
        return answer;
    }

    private static int addHook(Joins joins, int hook, Rows out) {
        int row = joins.addEdge(hook, out);
        Era era = joins.era(hook);
        Hook.Age age = era.isAnew() ? Hook.Age.ANEW : Hook.Age.CURRENT;
        out.set(row, ORDER, era.round());
        if (joins.isOld(hook)) {
            age = joins.old().isCorrected(hook) ? Hook.Age.CORRECTED : Hook.Age.UNCORRECTED;
            out.set(row, ORDER, joins.old().order(hook));
        }
        out.set(row, ERA, era.number());
        out.set(row, AGE, AGES.indexOf(age));
        return row;
    }

    private static Rows accounts(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        Rows answer = new Rows(2, request.size());
        for (int row = 0; row < request.size(); row++) {
            long node = request.get(row, 0);
            answer.add(Keys.address(state.partition(), Nodes.slotOf(accounts, Keys.addressIndex(node))), node);
        }
        return answer;
    }

    private static Rows ids(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        Rows answer = new Rows(2, request.size());
        for (int row = 0; row < request.size(); row++) {
            long address = request.get(row, 0);
            answer.set(AccountLayout.addKey(accounts, Keys.addressIndex(address), answer), 1, address);
        }
        return answer;
    }
}
