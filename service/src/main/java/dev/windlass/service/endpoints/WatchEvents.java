package dev.windlass.service.endpoints;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.Labels;
import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.memory.CallMemory;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.EventStream;
import dev.windlass.server.endpoints.WriteDeadline;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Reply;
import dev.windlass.service.lists.WatchedAccounts;
import dev.windlass.service.lists.WatchlistIndex;
import dev.windlass.service.lists.Watchlists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends an event for each window in which a watched account's label or size changed. No event is stored: each follows from looking
 * the accounts up in a window and in the one before, so any node can send it again for as long as both are kept.
 *
 * <p>A stream holds its list only while it works on a window, so a waiting one takes next to no memory. All streams wake when a
 * window is published, and then queue for the memory of that step. Those of one list take the step once for all.
 */
final class WatchEvents {
    private static final int SLICE_ACCOUNTS = 1_024;

    /** Two lookups of a slice, with their questions. */
    private static final int SLICE_BYTES = SLICE_ACCOUNTS * 4 * Accounts.BYTES_PER_RESULT;

    private static final int REPLY_BUFFER_BYTES = 32 << 10;

    record Change(
            AccountId account,
            @Nullable AccountId label,
            long size,
            @Nullable AccountId previousLabel,
            long previousSize) {}

    /** Names an event of one version of a list. A later version may have forgotten its accounts, and owe a gap instead. */
    record EventId(WatchlistIndex.Place list, long window) {}

    /** Some accounts in a window, and in the one before. */
    record Slice(Labels now, Labels before) {
        long bytes() {
            return Stream.of(now.accounts(), now.labels(), before.labels())
                    .mapToLong(ids -> ids.rows().bytes().length + 3L * Long.BYTES * ids.size())
                    .sum();
        }

        Stream<Change> changes() {
            return IntStream.range(0, now.sizes().length)
                    .filter(i -> now.sizes()[i] != before.sizes()[i]
                            || (now.sizes()[i] > 0
                                    && !now.labels()
                                            .get(i)
                                            .equals(before.labels().get(i))))
                    .mapToObj(i -> new Change(
                            now.accounts().get(i),
                            now.sizes()[i] == 0 ? null : now.labels().get(i),
                            now.sizes()[i],
                            before.sizes()[i] == 0 ? null : before.labels().get(i),
                            before.sizes()[i]));
        }
    }

    private final Backend backend;
    private final Components components;
    private final SharedWork<EventId, List<Slice>> shared;
    private final Call call;
    private final String name;
    private long birth;

    WatchEvents(Backend backend, Components components, SharedWork<EventId, List<Slice>> shared, Call call) {
        this.shared = shared;
        this.backend = backend;
        this.components = components;
        this.call = call;
        this.name = call.argument(Watchlists::checkName);
    }

    void stream(Reply reply) throws IOException, InterruptedException {
        // The start is fixed before the reader sees the headers, so that it misses nothing that it causes afterwards.
        long first = EventStream.askedStart(backend, call).orElseGet(backend::firstUnpublished);
        birth = currentPlace().birth();
        call.room().take(REPLY_BUFFER_BYTES);
        // By this a reader that resumes can tell that it has the same list.
        reply.header("Windlass-Watchlist", Long.toString(birth));
        EventStream events = new EventStream(backend, call, reply);
        events.progress(first - 1);
        events.follow(first, window -> sendFrom(window, events));
    }

    /** Only a window that ran a loop can change a ring, so a run of empty ones takes one step, as does a run in which
     * nothing was watched yet. */
    private long sendFrom(long from, EventStream events) throws IOException {
        long publishedBefore = latest();
        long restored = from <= publishedBefore ? events.restoredWindow().orElse(-1) : -1;
        if (from <= restored) {
            // A backup has neither those windows' changes, nor the accounts that have left the list.
            events.gap(from, restored);
            return restored + 1;
        }
        Optional<Long> withInput = backend.engine().nextWithInput(from - 1).map(WindowSummary::window);
        // Read after the search, which passes over expired windows without a word.
        long oldestKept = backend.engine().kept().firstWindow();
        if (withInput.isEmpty() && (oldestKept <= 0 || from > oldestKept)) {
            requireList();
            return awaitNext(Math.max(from, publishedBefore + 1), events);
        }
        // A stream that may be owed a gap shares nothing, since only the list tells.
        Optional<EventId> event = withInput
                .filter(_ -> oldestKept <= 0 || from > oldestKept)
                .map(window -> new EventId(requireList(), window));
        try (var share = event.map(shared::join).orElseGet(shared::alone)) {
            events.keepAliveUntil(share.ofOthers(), call);
            Optional<List<Slice>> known = share.ofOthers().join();
            if (known.isPresent()) {
                sendKnown(withInput.orElseThrow(), known.get(), events);
                return withInput.orElseThrow() + 1;
            }
            try (Reservation room = call.room().account().open(Use.WATCHES)) {
                // Read after the windows, so that it has every account that was added before they were published.
                WatchedAccounts watched = readList(room, events);
                long firstOwed = watched.firstWatchedFrom(from);
                if (oldestKept > 0 && firstOwed <= oldestKept) {
                    giveBack(room, share);
                    events.gap(firstOwed, oldestKept);
                    return oldestKept + 1;
                }
                if (from < firstOwed && from <= publishedBefore) {
                    long next = Math.min(firstOwed, publishedBefore + 1);
                    giveBack(room, share);
                    events.progress(next - 1);
                    return next;
                }
                if (withInput.isPresent()) {
                    long window = withInput.get();
                    if (watched.hasForgotten(window)) {
                        giveBack(room, share);
                        events.gap(window, watched.forgottenUntil() - 1);
                        return watched.forgottenUntil();
                    }
                    List<Slice> changed = changedIn(window, watched.watchedIn(window), room);
                    share.offer(changed);
                    send(window, changed, room, events);
                    return window + 1;
                }
            }
        }
        return awaitNext(Math.max(from, publishedBefore + 1), events);
    }

    /** Any write may block for as long as its reader sleeps. */
    private static void giveBack(Reservation room, SharedWork<?, ?>.Share share) {
        share.close();
        room.close();
    }

    /** Another stream's event counts as this one's too, since that stream may be done with it first. */
    private void sendKnown(long window, List<Slice> changed, EventStream events) throws IOException {
        try (Reservation room = call.room().account().open(Use.WATCHES)) {
            events.keepAliveUntil(
                    room.growWhenFree(changed.stream().mapToLong(Slice::bytes).sum()), call);
            send(window, changed, room, events);
        }
    }

    private List<Slice> changedIn(long window, AccountIds accounts, Reservation room) {
        CallMemory memory = new CallMemory(room);
        // The list and its ids stay. The copies that reading it took are free again.
        memory.take(room.bytes() / 2);
        List<Slice> changed = new ArrayList<>();
        ScopedValue.where(CallMemory.CURRENT, memory).run(() -> {
            for (int start = 0; start < accounts.size(); start += SLICE_ACCOUNTS) {
                AccountIds some = new AccountIds();
                for (int i = start; i < Math.min(accounts.size(), start + SLICE_ACCOUNTS); i++) {
                    some.addFrom(accounts.rows(), i, 0);
                }
                Labels now = components.reader(window).lookup(some);
                Labels before = window == 0
                        ? new Labels(some, some, new long[some.size()])
                        : components.reader(window - 1).lookup(some);
                Slice slice = new Slice(now, before);
                if (slice.changes().findAny().isPresent()) {
                    changed.add(slice);
                    memory.take(changed.getLast().bytes());
                }
            }
        });
        // A slow reader must not keep the others waiting for more than its event takes.
        room.resize(changed.stream().mapToLong(Slice::bytes).sum());
        return changed;
    }

    /** A reader may take its time while the unsent events fit their share of the memory. Past that it holds up the queue. */
    private void send(long window, List<Slice> changed, Reservation room, EventStream events) throws IOException {
        if (changed.isEmpty()) {
            room.close();
            events.progress(window);
            return;
        }
        Iterator<Change> changes = changed.stream().flatMap(Slice::changes).iterator();
        MemoryAccount account = call.room().account();
        if (account.reservedBytes(Use.WATCHES) <= account.limitBytes(Use.WATCHES)) {
            room.stepAside();
            events.event(window, "changes", changes);
        } else {
            try (var _ = new WriteDeadline(call)) {
                events.event(window, "changes", changes);
            }
        }
    }

    private long awaitNext(long window, EventStream events) throws IOException {
        events.progress(window - 1);
        events.awaitWindow(window);
        return window;
    }

    private long latest() {
        return backend.engine().latestWindow().orElse(-1);
    }

    private WatchlistIndex.Place requireList() {
        WatchlistIndex.Place place = currentPlace();
        if (place.birth() != birth) {
            throw Watching.unknown(name);
        }
        return place;
    }

    private WatchlistIndex.Place currentPlace() {
        return components
                .services()
                .watchlists()
                .index()
                .find(name)
                .orElseThrow(() -> Watching.unknown(name))
                .place();
    }

    /** It makes room for the whole step at once, so that streams do not each get a part and wait for the rest. */
    private WatchedAccounts readList(Reservation room, EventStream events) {
        WatchedAccounts accounts = components
                .services()
                .watchlists()
                // A small list's slices are small too.
                .readDated(
                        name,
                        backend::firstUnpublished,
                        bytes -> events.keepAliveUntil(room.growWhenFree(bytes + Math.min(SLICE_BYTES, bytes)), call))
                .orElseThrow(() -> Watching.unknown(name))
                .accounts();
        requireList();
        return accounts;
    }
}
