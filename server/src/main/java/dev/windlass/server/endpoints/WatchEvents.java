package dev.windlass.server.endpoints;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.Labels;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.WindowSummary;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Reply;
import dev.windlass.server.lists.Watchlists;
import dev.windlass.server.lists.Watchlists.Watched;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends an event for each window in which a watched account's ring grew. No event is stored: each follows from looking
 * the accounts up in a window and in the one before, so any node can send it again for as long as both are kept.
 */
final class WatchEvents {
    /** Two lookups, and the event as objects and as text. */
    private static final int BYTES_PER_ACCOUNT = 4 * Accounts.BYTES_PER_RESULT;

    record Event(long window, List<Change> changes) {}

    record Change(
            AccountId account,
            AccountId label,
            long size,
            @Nullable AccountId previousLabel,
            long previousSize) {}

    /** The windows in which an account is on the list: from one up to, but not including, another. */
    private record Stay(String account, long from, long until) {}

    private final Backend backend;
    private final Call call;
    private final String name;
    private int reservedAccounts;

    WatchEvents(Backend backend, Call call) {
        this.backend = backend;
        this.call = call;
        this.name = call.argument(Watchlists::checkName);
    }

    void stream(Reply reply) throws IOException, InterruptedException {
        // The start is fixed before the reader sees the headers, so that it misses nothing that it causes afterwards.
        long first = EventStream.askedStart(backend, call).orElseGet(backend::firstUnpublished);
        var _ = readList();
        EventStream events = new EventStream(reply);
        events.progress(first - 1);
        events.follow(first, window -> sendFrom(window, events));
    }

    /** Only a window with input can change a ring, so a run of empty ones takes one step, as does a run in which
     * nothing was watched yet. */
    private long sendFrom(long from, EventStream events) throws IOException {
        long publishedBefore = latest();
        Optional<Long> withInput = backend.engine().nextWithInput(from - 1).map(WindowSummary::window);
        // Read after the search, which passes over expired windows without a word.
        long oldestKept = backend.oldestKept(latest());
        // Read after the windows, so that it has every account that was added before they were published.
        List<Stay> watched = readList();

        long firstWatched = watched.stream()
                .filter(stay -> stay.until() > from)
                .mapToLong(Stay::from)
                .min()
                .orElse(Long.MAX_VALUE);
        long firstOwed = Math.max(from, firstWatched);
        if (oldestKept > 0 && firstOwed <= oldestKept) {
            events.gap(firstOwed, oldestKept);
            return oldestKept + 1;
        }
        if (from < firstOwed && from <= publishedBefore) {
            long next = Math.min(firstOwed, publishedBefore + 1);
            events.progress(next - 1);
            return next;
        }
        if (withInput.isPresent()) {
            sendChanges(withInput.get(), watched, events);
            return withInput.get() + 1;
        }
        long next = Math.max(from, publishedBefore + 1);
        events.progress(next - 1);
        awaitBriefly(next);
        return next;
    }

    private void sendChanges(long window, List<Stay> watched, EventStream events) throws IOException {
        AccountIds accounts = new AccountIds();
        watched.stream()
                .filter(stay -> stay.from() <= window && window < stay.until())
                .map(Stay::account)
                .distinct()
                .forEach(account -> accounts.add(AccountId.parse(account)));
        List<Change> changes = accounts.size() == 0 ? List.of() : changesIn(window, accounts);
        if (changes.isEmpty()) {
            events.progress(window);
        } else {
            events.event(window, new Event(window, changes));
        }
    }

    /** Rings never split, so one whose size is the same has the same members. */
    private List<Change> changesIn(long window, AccountIds accounts) {
        Labels now = backend.reader(window).lookup(accounts);
        Labels before = window == 0
                ? new Labels(accounts, accounts, new long[accounts.size()])
                : backend.reader(window - 1).lookup(accounts);
        List<Change> changes = new ArrayList<>();
        for (int i = 0; i < accounts.size(); i++) {
            long previousSize = before.sizes()[i];
            if (now.sizes()[i] != previousSize) {
                AccountId previousLabel =
                        previousSize == 0 ? null : before.labels().get(i);
                changes.add(
                        new Change(accounts.get(i), now.labels().get(i), now.sizes()[i], previousLabel, previousSize));
            }
        }
        return changes;
    }

    private void awaitBriefly(long window) {
        try {
            backend.engine().summary(window, EventStream.KEEP_ALIVE);
        } catch (EngineException e) {
            if (e.reason() != EngineException.Reason.NOT_PUBLISHED
                    && e.reason() != EngineException.Reason.NO_LONGER_KEPT) {
                throw e;
            }
        }
    }

    private long latest() {
        return backend.engine().latestWindow().orElse(-1);
    }

    private List<Stay> readList() {
        Watchlists.All all = backend.services().watchlists().read();
        List<Watched> present =
                all.find(name).orElseThrow(() -> Watching.unknown(name)).accounts();
        List<Stay> watched = Stream.concat(
                        present.stream().map(entry -> new Stay(entry.account(), entry.fromWindow(), Long.MAX_VALUE)),
                        all.removedFrom(name).stream()
                                .map(entry -> new Stay(entry.account(), entry.fromWindow(), entry.untilWindow())))
                .toList();
        if (watched.size() > reservedAccounts) {
            call.room().take((long) (watched.size() - reservedAccounts) * BYTES_PER_ACCOUNT);
            reservedAccounts = watched.size();
        }
        return watched;
    }
}
