package dev.windlass.service.lists;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.wire.StoredFormat;
import dev.windlass.server.http.User;
import dev.windlass.server.stored.StoredValue;
import dev.windlass.service.lists.WatchlistIndex.Entry;
import dev.windlass.service.lists.WatchlistIndex.InLedger;
import dev.windlass.service.lists.WatchlistIndex.Inline;
import dev.windlass.service.lists.WatchlistIndex.Place;
import dev.windlass.text.Excerpts;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Named lists of accounts to watch. Together they may take a gigabyte, which is too much for the voters' memory. So each is in
 * a ledger, and a call holds only the one that it needs. A change writes a new ledger, and takes effect when the
 * {@link WatchlistIndex} names that.
 *
 * <p>A node that fails in between leaves a ledger unused. A <em>sweep</em> lists the ledgers, raises a counter in the index, and
 * deletes those of them that the index does not name. A change that began under an earlier count starts again, so no ledger is
 * deleted that could still be named. The {@link WatchlistSweeper} decides when.
 *
 * <p>A change is <em>dated</em> only after it has taken effect, with the first window that is unpublished then. Whoever needs its
 * windows dates it first, if nobody has. So every stream finds the same accounts for a window, whenever it asks.
 *
 * <p>Each {@code room} is told the most bytes that the call will hold, before it does, and may throw.
 */
public final class Watchlists {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_-]{1,64}");
    private static final StoredFormat<Watchlist> SAVED =
            new StoredFormat<>("watchlist", Watchlist.class, "SavedWatchlist");
    private static final int MAX_LOST_RACES = 20;
    private static final int LOCKS = 64;

    /** Short ids take five times as much in JSON as they do stored, and the smallest node must be able to read a description. */
    private static final int MAX_ACCOUNTS_INSIDE = 50_000;

    /** More than one list's name, owner and ledger take in the index. */
    private static final int ENTRY_BYTES = 512;

    /** A list is held as a ledger's entries, joined, decoded and as ids. To change it takes as much again. */
    private static final int COPIES_TO_READ = 3;

    /** One list at one moment. */
    public record Watchlist(String name, @Nullable String owner, WatchedAccounts accounts) {}

    private final StoredValue<WatchlistIndex> index;
    private final WatchlistLedgers ledgers;

    /** Changes of one list on this node take turns, since all but one would write their ledgers in vain. */
    private final List<Object> locks = Stream.generate(Object::new).limit(LOCKS).toList();

    public Watchlists(Metadata metadata, Ledgers ledgers) {
        this.index = new StoredValue<>(metadata, "server.watchlists", WatchlistIndex.FORMAT, WatchlistIndex.EMPTY);
        this.ledgers = new WatchlistLedgers(ledgers);
    }

    /** Returns a name that is valid, and throws {@link IllegalArgumentException} for any other. */
    public static String checkName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "a watchlist's name has 1 to 64 ASCII letters, digits, - and _, unlike " + Excerpts.quote(name));
        }
        return name;
    }

    public WatchlistIndex index() {
        return index.read();
    }

    /** Returns a list with every change that had returned before this call. The latest may not be dated. */
    public Optional<Watchlist> read(String name, LongConsumer room) {
        return readFrom(index::read, name, room);
    }

    /** Like {@link #read}, for a caller that needs to know in which windows the accounts are watched. */
    public Optional<Watchlist> readDated(String name, LongSupplier firstUnpublished, LongConsumer room) {
        return readFrom(() -> dated(name, firstUnpublished), name, room);
    }

    private Optional<Watchlist> readFrom(Supplier<WatchlistIndex> indexes, String name, LongConsumer room) {
        while (true) {
            Optional<Entry> entry = indexes.get().find(name);
            entry.ifPresent(found -> room.accept(COPIES_TO_READ * heapBytes(found.place())));
            Optional<Watchlist> list = entry.flatMap(this::load);
            if (entry.isEmpty() || list.isPresent()) {
                return list;
            }
        }
    }

    /**
     * Creates the list, as the user's own, if there is none. Anybody may add to a list that has no owner, since that
     * loses nothing.
     */
    public Watchlist add(
            User user, String name, Set<AccountId> accounts, LongSupplier firstUnpublished, LongConsumer room) {
        long addedBytes =
                AccountIds.of(accounts.toArray(AccountId[]::new)).rows().bytes().length
                        + (long) accounts.size() * WatchedAccounts.BYTES_PER_STAY;
        UnaryOperator<Optional<Watchlist>> edit = found -> {
            Watchlist list = found.orElseGet(() -> new Watchlist(name, user.name(), WatchedAccounts.NONE));
            if (list.owner() != null) {
                requireOwner(user, name, list.owner());
            }
            return Optional.of(new Watchlist(name, list.owner(), list.accounts().with(accounts)));
        };
        return change(name, edit, firstUnpublished, bytes -> room.accept(bytes + COPIES_TO_READ * addedBytes))
                .orElseThrow();
    }

    /** Remembers when the accounts were watched, so that their earlier changes can still be read. */
    public Optional<Watchlist> remove(
            User user, String name, Set<AccountId> accounts, LongSupplier firstUnpublished, LongConsumer room) {
        return change(
                name,
                found -> found.map(list -> {
                    requireOwner(user, name, list.owner());
                    return new Watchlist(name, list.owner(), list.accounts().without(accounts));
                }),
                firstUnpublished,
                room);
    }

    /** Tells whether there is such a list. */
    public boolean handOver(User user, String name, String token) {
        makeRoomInIndex();
        return index.update(lists -> lists.find(name)
                        .map(entry -> {
                            requireOwner(user, name, entry.owner());
                            return lists.with(new Entry(entry.place(), token));
                        })
                        .orElse(lists))
                .find(name)
                .isPresent();
    }

    public void delete(User user, String name) {
        AtomicReference<Optional<Entry>> deleted = new AtomicReference<>(Optional.empty());
        var _ = index.update(lists -> {
            deleted.set(lists.find(name));
            lists.find(name).ifPresent(entry -> requireOwner(user, name, entry.owner()));
            return lists.without(name);
        });
        Objects.requireNonNull(deleted.get()).ifPresent(this::discard);
    }

    /**
     * Returns the index for a backup's description, with as many lists in it as it can hold. Usually that is all of them, and no
     * other call is needed to back them up. Those that are left in ledgers must be {@linkplain #save saved}.
     */
    public WatchlistIndex withListsInside(LongConsumer room) {
        WatchlistIndex all = index.read();
        int spareBytes = Metadata.MAX_VALUE_BYTES - WatchlistIndex.FORMAT.encode(all).length;
        int spareAccounts = MAX_ACCOUNTS_INSIDE;
        for (InLedger place : all.inLedgers()) {
            Optional<Entry> inside = read(place.name(), room)
                    .map(list -> new Entry(list.accounts().inline(list.name()), list.owner()));
            WatchlistIndex alone = inside.map(WatchlistIndex.EMPTY::with).orElse(WatchlistIndex.EMPTY);
            spareBytes -= WatchlistIndex.FORMAT.encode(alone).length;
            spareAccounts -= place.size();
            if (spareBytes < 0 || spareAccounts < 0) {
                break;
            }
            all = inside.isPresent() ? all.with(inside.get()) : all.without(place.name());
        }
        return all;
    }

    /** Returns a list as a backup's file holds it, unless it has been deleted since the backup began. */
    public Optional<byte[]> save(String name, LongConsumer room) {
        return read(name, room).map(SAVED::encode);
    }

    /**
     * Stores a {@linkplain #save saved} list in place of any with its name. Throws {@link IllegalArgumentException} if it is none.
     *
     * @param restoredWindow returns the backup's window, or throws unless its restore is under way
     */
    public String restore(byte[] saved, LongSupplier restoredWindow, LongConsumer room) {
        long savedBytes = 2L * COPIES_TO_READ * saved.length
                + (long) WatchedAccounts.MAX_ACCOUNTS * WatchedAccounts.BYTES_PER_STAY;
        room.accept(savedBytes);
        long nextWindow = restoredWindow.getAsLong() + 1;
        Watchlist list = decode(saved, nextWindow);
        UnaryOperator<Optional<Watchlist>> edit = _ -> {
            var _ = restoredWindow.getAsLong();
            return Optional.of(list);
        };
        var _ = change(list.name(), edit, () -> nextWindow, bytes -> room.accept(bytes + savedBytes));
        return list.name();
    }

    /** Stores the lists that a backup's description holds, in place of any with the same names. */
    public void restore(WatchlistIndex saved, LongSupplier restoredWindow) {
        var _ = index.update(stored -> {
            long nextWindow = restoredWindow.getAsLong() + 1;
            WatchlistIndex all = stored;
            for (Entry entry : saved.entries()) {
                Inline list = (Inline) entry.place();
                all = all.with(new Entry(
                        WatchedAccounts.of(list).restoredAt(nextWindow).inline(list.name()), entry.owner()));
            }
            return all;
        });
    }

    /** Returns the ledgers that no list uses now. A change that is under way may yet name one of them. */
    List<Long> unusedLedgers() {
        List<Long> listed = ledgers.all();
        return listed.isEmpty() ? listed : unusedAmong(listed, index.read());
    }

    /** Deletes the ledgers that no list uses. */
    void sweep() {
        List<Long> unused = unusedLedgers();
        if (!unused.isEmpty()) {
            unusedAmong(unused, index.update(WatchlistIndex::swept)).forEach(ledgers::discard);
        }
    }

    private static Watchlist decode(byte[] saved, long nextWindow) {
        try {
            Watchlist list = SAVED.decode(saved);
            return new Watchlist(
                    checkName(list.name()),
                    list.owner() == null ? null : User.checkName(list.owner()),
                    list.accounts().restoredAt(nextWindow));
        } catch (RuntimeException e) {
            throw new IllegalArgumentException("This is no watchlist from a backup: " + e.getMessage(), e);
        }
    }

    /** Returns an index in which a list's latest change is dated. */
    private WatchlistIndex dated(String name, LongSupplier firstUnpublished) {
        WatchlistIndex seen = index.read();
        while (placeOf(name, seen) instanceof InLedger place && place.changedFrom() == WatchedAccounts.UNDATED) {
            InLedger dated = place.datedAt(firstUnpublished.getAsLong());
            seen = index.update(now -> now.find(name)
                    .filter(entry -> entry.place().equals(place))
                    .map(entry -> now.with(new Entry(dated, entry.owner())))
                    .orElse(now));
        }
        return seen;
    }

    private static @Nullable Place placeOf(String name, WatchlistIndex lists) {
        return lists.find(name).map(Entry::place).orElse(null);
    }

    private Optional<Watchlist> change(
            String name, UnaryOperator<Optional<Watchlist>> edit, LongSupplier firstUnpublished, LongConsumer room) {
        makeRoomInIndex();
        synchronized (locks.get(Math.floorMod(name.hashCode(), LOCKS))) {
            for (int race = 0; race < MAX_LOST_RACES; race++) {
                WatchlistIndex seen = dated(name, firstUnpublished);
                Optional<Entry> entry = seen.find(name);
                room.accept(2
                        * COPIES_TO_READ
                        * entry.map(found -> heapBytes(found.place())).orElse(0L));
                Optional<Watchlist> before = entry.flatMap(this::load);
                if (entry.isPresent() && before.isEmpty()) {
                    continue;
                }
                Optional<Watchlist> after = edit.apply(before);
                if (after.equals(before) || replace(seen, after.orElseThrow())) {
                    var _ = dated(name, firstUnpublished);
                    return after;
                }
            }
        }
        throw new EngineException(
                EngineException.Reason.OVERLOADED, "Too many calls are changing the watchlist " + name);
    }

    /** Stores a list unless it has changed since an index was read, and tells whether it did. */
    private boolean replace(WatchlistIndex seen, Watchlist list) {
        seen.requireRoomFor(list.name());
        Optional<Entry> old = seen.find(list.name());
        Long birth = old.map(entry -> entry.place().birth()).orElse(null);
        InLedger place = ledgers.write(list.name(), list.accounts(), birth);
        Entry written = new Entry(place, list.owner());
        // If this throws, the index may name the new ledger or the old, so both are left to a sweep.
        WatchlistIndex after = index.update(
                now -> now.sweeps() == seen.sweeps() && now.find(list.name()).equals(old) ? now.with(written) : now);
        boolean stored = placeOf(list.name(), after) instanceof InLedger named && named.ledger() == place.ledger();
        (stored ? old : Optional.of(written)).ifPresent(this::discard);
        return stored;
    }

    /** An earlier release or a backup may have filled the index with accounts. The largest of its lists then move out. */
    private void makeRoomInIndex() {
        for (WatchlistIndex seen = index.read();
                !seen.lists().isEmpty()
                        && WatchlistIndex.FORMAT.encode(seen).length > Metadata.MAX_VALUE_BYTES - ENTRY_BYTES;
                seen = index.read()) {
            Inline largest = Collections.max(seen.lists(), Comparator.comparingLong(Watchlists::heapBytes));
            var _ = replace(seen, seen.find(largest.name()).flatMap(this::load).orElseThrow());
        }
    }

    /** Returns nothing if the list has changed meanwhile, and its ledger is gone. */
    private Optional<Watchlist> load(Entry entry) {
        String name = entry.place().name();
        try {
            WatchedAccounts accounts = switch (entry.place()) {
                case Inline inline -> WatchedAccounts.of(inline);
                case InLedger inLedger -> ledgers.read(inLedger);
            };
            return Optional.of(new Watchlist(name, entry.owner(), accounts));
        } catch (EngineException e) {
            if (index.read().find(name).equals(Optional.of(entry))) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private static long heapBytes(Place place) {
        return switch (place) {
            case Inline inline ->
                inline.accounts().stream()
                        .mapToLong(watched -> WatchedAccounts.BYTES_PER_STAY
                                + watched.account().getBytes(UTF_8).length)
                        .sum();
            // Numbers are packed in a ledger, where a removed account still takes a byte or more.
            case InLedger inLedger ->
                inLedger.bytes()
                        + (long) (inLedger.size() + Math.min(inLedger.bytes(), WatchedAccounts.MAX_REMOVED))
                                * WatchedAccounts.BYTES_PER_STAY;
        };
    }

    private void discard(Entry entry) {
        if (entry.place() instanceof InLedger place) {
            ledgers.discard(place.ledger());
        }
    }

    private static List<Long> unusedAmong(List<Long> listed, WatchlistIndex lists) {
        Set<Long> used = lists.inLedgers().stream().map(InLedger::ledger).collect(Collectors.toSet());
        return listed.stream().filter(ledger -> !used.contains(ledger)).toList();
    }

    private static void requireOwner(User user, String name, @Nullable String owner) {
        if (!user.isAdmin() && (owner == null || !owner.equals(user.name()))) {
            throw new NotOwnerException("The watchlist %s %s, so this change needs the role admin"
                    .formatted(name, owner == null ? "has no owner" : "belongs to " + owner));
        }
    }
}
