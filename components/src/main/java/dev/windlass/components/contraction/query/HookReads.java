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
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.contraction.store.Joins;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Fetches the hooks of attached accounts, and spells out their links. */
final class HookReads {
    /** From an address to the account's hook: an {@link Edge}, and then the fields below. A root has none. */
    static final Query HOOKS = new Query("hooks-by-account", Routing.BY_ADDRESS, HookReads::hooks);

    /** From an address to (id, address). */
    static final Query IDS = new Query("ids", Routing.BY_ADDRESS, HookReads::ids);

    private static final int WINDOW = Edge.WIDTH;
    private static final int AGE = Edge.WIDTH + 1;
    private static final int OLD_ORDER = Edge.WIDTH + 2;
    private static final int ADDRESS = Edge.WIDTH + 3;
    private static final List<Hook.Age> AGES = List.of(Hook.Age.values());

    private HookReads() {}

    static Map<Long, Hook> fetch(PublishedWindow window, Collection<Long> addresses) {
        return askByAddress(window, HOOKS, addresses, HookReads::read);
    }

    /** Returns each hook's link, {@linkplain EarliestLinks corrected} if its window needs that. */
    static List<Link> links(PublishedWindow window, List<Hook> hooks) {
        List<Long> addresses = hooks.stream()
                .flatMap(hook -> Stream.of(hook.nearAccount(), hook.farAccount()))
                .distinct()
                .toList();
        Map<Long, AccountId> ids = askByAddress(window, IDS, addresses, (rows, row) -> AccountId.read(rows, row, 0));
        return EarliestLinks.of(window, hooks).stream()
                .map(link -> new Link(
                        Objects.requireNonNull(ids.get(link.src())),
                        Objects.requireNonNull(ids.get(link.dst())),
                        link.time(),
                        link.kind()))
                .toList();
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
                hooks.get(row, WINDOW),
                AGES.get((int) hooks.get(row, AGE)),
                hooks.get(row, OLD_ORDER),
                hooks.get(row, Edge.TIE_BREAKER),
                Handle.address(hooks.get(row, Edge.FAR)),
                Edge.account(hooks, row, Edge.NEAR_ACCOUNT),
                Edge.account(hooks, row, Edge.FAR_ACCOUNT),
                new Hook.StoredLink(
                        Edge.src(hooks, row),
                        Edge.dst(hooks, row),
                        hooks.get(row, Edge.TIME),
                        new String(hooks.copyBytes(row), UTF_8)));
    }

    private static Rows hooks(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        Joins joins = new Joins(state);
        Rows answer = new Rows(ADDRESS + 1);
        for (int row = 0; row < request.size(); row++) {
            int slot = Keys.addressIndex(request.get(row, 0));
            if (!Forest.isRoot(accounts, slot)) {
                answer.set(addHook(joins, Forest.hook(accounts, slot), answer), ADDRESS, request.get(row, 0));
            }
        }
        return answer;
    }

    private static int addHook(Joins joins, int hook, Rows out) {
        int row = joins.addEdge(hook, out);
        Hook.Age age = Hook.Age.CURRENT;
        if (joins.isOld(hook)) {
            age = joins.old().isCorrected(hook) ? Hook.Age.CORRECTED : Hook.Age.UNCORRECTED;
            out.set(row, OLD_ORDER, joins.old().order(hook));
        }
        out.set(row, WINDOW, joins.window(hook));
        out.set(row, AGE, AGES.indexOf(age));
        return row;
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
