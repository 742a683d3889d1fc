package dev.windlass.components.contraction.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.ArchiveView;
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
import dev.windlass.components.contraction.store.MergeLog;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Fetches the merges that attached accounts, and spells out their links. */
final class Merges {
    /** From an address to the account's {@linkplain MergeLog#MERGES merge} and then the address. A root has none. */
    static final Query MERGES = new Query("merges-by-account", Routing.BY_ADDRESS, Merges::merges);

    /** From an address to (id, address). */
    static final Query IDS = new Query("ids", Routing.BY_ADDRESS, Merges::ids);

    private Merges() {}

    static Map<Long, Hook> fetch(PublishedWindow window, Collection<Long> addresses) {
        return askByAddress(window, MERGES, addresses, Hook::read);
    }

    /** Returns the {@linkplain EarliestLinks earliest link} of each hook's pair. */
    static List<Link> links(PublishedWindow window, List<Hook> hooks) {
        List<Long> addresses = hooks.stream()
                .flatMap(hook -> Stream.of(hook.nearAccount, hook.farAccount))
                .distinct()
                .toList();
        Map<Long, AccountId> ids = askByAddress(window, IDS, addresses, (rows, row) -> AccountId.read(rows, row, 0));
        return EarliestLinks.of(window, hooks).stream()
                .map(link -> new Link(
                        Objects.requireNonNull(ids.get(link.src)),
                        Objects.requireNonNull(ids.get(link.dst)),
                        link.time,
                        link.kind))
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

    private static Rows merges(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        ArchiveView merges = state.archive(MergeLog.MERGES);
        Rows answer = new Rows(MergeLog.MERGES.width() + 1);
        for (int row = 0; row < request.size(); row++) {
            int slot = Keys.addressIndex(request.get(row, 0));
            if (!Forest.isRoot(accounts, slot)) {
                int merge = Forest.merge(accounts, slot);
                answer.set(answer.addCopy(merges.read(merge, merge + 1), 0), answer.width() - 1, request.get(row, 0));
            }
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

    /** A link between two addresses. */
    record StoredLink(long src, long dst, long time, String kind) {}

    /**
     * A row of {@link MergeLog#MERGES}.
     *
     * @param corrected whether it has the {@link MergeLog#CORRECTED_BIT}
     */
    record Hook(
            long window,
            long order,
            long target,
            long nearAccount,
            long farAccount,
            StoredLink link,
            boolean corrected) {
        static final Comparator<Hook> OLDEST_FIRST =
                Comparator.comparingLong(Hook::window).thenComparingLong(Hook::order);

        static boolean allCorrected(List<Hook> hooks) {
            return hooks.stream().allMatch(Hook::corrected);
        }

        /** Parts are older than the window that joins them. Where that is not corrected, they are older than the pass. */
        boolean isInsidePartJoinedBy(Hook exit) {
            return window != exit.window
                    ? window < exit.window
                    : !corrected && MergeLog.pass(order) < MergeLog.pass(exit.order);
        }

        private static Hook read(Rows merges, int row) {
            long near = Edge.account(merges, row, Edge.NEAR_ACCOUNT);
            long far = Edge.account(merges, row, Edge.FAR_ACCOUNT);
            boolean nearIsSrc = (merges.get(row, Edge.NEAR_ACCOUNT) & Edge.SRC_BIT) != 0;
            return new Hook(
                    merges.get(row, MergeLog.WINDOW),
                    MergeLog.order(merges.get(row, Edge.NEAR)),
                    merges.get(row, Edge.FAR) & ~MergeLog.CORRECTED_BIT,
                    near,
                    far,
                    new StoredLink(
                            nearIsSrc ? near : far,
                            nearIsSrc ? far : near,
                            merges.get(row, Edge.TIME),
                            new String(merges.copyBytes(row), UTF_8)),
                    (merges.get(row, Edge.FAR) & MergeLog.CORRECTED_BIT) != 0);
        }
    }
}
