package dev.windlass.components.contraction.query;

import dev.windlass.api.PublishedWindow;
import dev.windlass.components.common.LabelReader.Located;
import dev.windlass.components.contraction.query.Hook.StoredLink;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.read.RingReader;
import dev.windlass.components.read.RingReader.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Reads the path between two accounts of one ring. That is the path {@linkplain PathSearch along the hooks}, the links that joined
 * the ring, with any {@link Detours} that an earlier release has stored. A removal does not update the hooks, so their links are
 * checked, and the path is {@linkplain PathMender mended} if any has been removed.
 */
final class RingPath {
    private static final Path TOO_LONG = new Path(true, null, true);

    private final PublishedWindow window;
    private final Located start;
    private final Located end;

    RingPath(PublishedWindow window, Located start, Located end) {
        this.window = window;
        this.start = start;
        this.end = end;
    }

    /** Reads the path. {@code from} and {@code to} are the ids of its two ends. */
    Path read(AccountId from, AccountId to) {
        try (PathSearch search = new PathSearch(window, start.root().address())) {
            List<Hook> hooks = search.between(start.address(), end.address());
            boolean mayBeBroken = hooks == null && mayHaveLostAny(search.fetched());
            boolean isBroken = mayBeBroken && hasLostAny(search.fetched());
            // Apply the detours that earlier releases stored around removed links. Try that even if the path was too
            // long, since they may shorten it.
            if (hooks == null
                    ? mayBeBroken
                    : !Detours.bypassedAmong(window, hooks).isEmpty()) {
                hooks = Detours.between(window, search, start.root().address(), start.address(), end.address());
            }
            if (hooks == null) {
                // The path along the hooks is too long. It may have lost a link beyond those that were fetched, and a
                // path
                // by the remaining links may be far shorter.
                return mayBeBroken ? mend(List.of(), List.of(), isBroken) : TOO_LONG;
            }
            Path path = along(hooks);
            return path.links() != null && hooks.stream().anyMatch(Hook::isRebuilt)
                    ? JoiningLinks.path(window, start.root(), from, to, path.links())
                            .orElse(path)
                    : path;
        }
    }

    private static boolean mayHaveLostAny(List<Hook> hooks) {
        return hooks.stream().anyMatch(hook -> hook.standing() != Hook.Standing.AS_JOINED);
    }

    private boolean hasLostAny(List<Hook> hooks) {
        return HookReads.leftAmong(window, hooks).size() < hooks.size();
    }

    private Path along(List<Hook> hooks) {
        if (mayHaveLostAny(hooks)) {
            List<StoredLink> chain = betweenAccounts(hooks);
            List<Optional<StoredLink>> left = PairLinks.leftOf(window, chain);
            if (hooks.stream().anyMatch(hook -> hook.standing() == Hook.Standing.MOVED)
                    || !left.equals(chain.stream().map(Optional::of).toList())) {
                return mend(chain, left, /* isBroken= */ true);
            }
        }
        return new Path(true, HookReads.links(window, hooks), Hook.areAllCurrent(hooks));
    }

    /** Finds a path by the remaining links. If the search gives up, the path along the hooks stands, unless it {@code isBroken}. */
    private Path mend(List<StoredLink> chain, List<Optional<StoredLink>> left, boolean isBroken) {
        Map<Long, Long> accounts = HookReads.accountsOf(window, List.of(start.address(), end.address()));
        try (PathMender mender = new PathMender(
                window,
                Objects.requireNonNull(accounts.get(start.address())),
                Objects.requireNonNull(accounts.get(end.address())))) {
            List<StoredLink> mended = mender.mend(chain, left);
            if (mended == null && isBroken && !mender.isTooFar()) {
                throw new RingReader.PathOutOfReachException(window.window());
            }
            return mended == null || mended.size() > RingReader.MAX_PATH_LINKS
                    ? TOO_LONG
                    : new Path(true, HookReads.spellOut(window, mended), false);
        }
    }

    /** Returns the hooks' links with accounts' addresses at both ends. A stored detour names nodes instead, so those are translated. */
    private List<StoredLink> betweenAccounts(List<Hook> hooks) {
        Map<Long, Long> accounts = HookReads.accountsOf(
                window,
                hooks.stream()
                        .flatMap(
                                hook -> Stream.of(hook.link().src(), hook.link().dst()))
                        .toList());
        return hooks.stream()
                .map(Hook::link)
                .map(link -> new StoredLink(
                        Objects.requireNonNull(accounts.get(link.src())),
                        Objects.requireNonNull(accounts.get(link.dst())),
                        link.time(),
                        link.kind()))
                .toList();
    }
}
