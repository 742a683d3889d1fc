package dev.windlass.service.lists;

import dev.windlass.components.link.AccountId;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.calls.Engine;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.wire.StoredFormat;
import dev.windlass.server.backup.SavedLists.DenyDate;
import dev.windlass.server.stored.BothClocks;
import dev.windlass.server.stored.ListFullException;
import dev.windlass.server.stored.StoredValue;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The accounts whose links are refused, each named in full or by a prefix.
 *
 * <p>Ingest uses this node's copy for the length of a <em>lease</em>, counted from just before the copy was read. A
 * change returns one lease after it was stored, when no node can be using an older copy. So nodes need not hear of
 * changes, and one that is paused or cut off holds nobody up.
 */
public final class DenyList {
    public static final int MAX_ACCOUNTS = 10_000;
    public static final int MAX_PREFIXES = 1_000;

    /** Less the age at which a copy is renewed, this outlasts the election of a new leader among the voters. */
    public static final Duration LEASE = Duration.ofSeconds(6);

    private static final int RENEWALS_PER_LEASE = 12;

    /** Voters that are back answer within this time. */
    private static final long PROMPT_MILLIS = 50;

    /** Allows for one node's monotonic clock running 2% faster than another's. */
    private static final int DRIFT_DIVISOR = 50;

    private static final StoredFormat<Entries> FORMAT = new StoredFormat<>("deny-list", Entries.class, "DenyList");

    /** Part of the stored format. */
    public record Entries(List<String> accounts, List<String> prefixes) {
        public static final Entries NONE = new Entries(List.of(), List.of());

        Entries without(Entries others) {
            return new Entries(
                    without(accounts, Set.copyOf(others.accounts)), without(prefixes, Set.copyOf(others.prefixes)));
        }

        private static List<String> without(List<String> all, Set<String> others) {
            return all.stream().filter(Predicate.not(others::contains)).toList();
        }

        /** Throws {@link IllegalArgumentException} unless each could be an id. An empty prefix would deny every link. */
        public Entries checked() {
            Stream.concat(accounts.stream(), prefixes.stream()).forEach(AccountId::parse);
            return this;
        }
    }

    private record Copy(AccountFilter filter, SparedLinks spared, BothClocks.Moment readAt) {}

    private final StoredValue<Entries> value;
    private final DenyDates dates;
    private final Function<String, OptionalInt> sharedVersion;
    private final Duration lease;
    private final Duration renewalAge;
    private final Duration sharedAge;
    private final BothClocks clocks;
    private volatile @Nullable Copy copy;
    private volatile boolean lastReadFailed;
    private @Nullable CompletableFuture<Copy> renewal;

    /** Every node of a cluster must use the same lease. */
    public DenyList(Metadata metadata, DenyDates dates, Duration lease) {
        this(metadata, dates, lease, InstantSource.system());
    }

    /** Renews its copy through {@link Engine#sharedVersion}, so that the voters' load does not grow with the nodes that take links. */
    public DenyList(Metadata metadata, DenyDates dates, Function<String, OptionalInt> sharedVersion) {
        this(metadata, dates, LEASE, InstantSource.system(), sharedVersion, Engine.SHARED_VERSION_AGE);
    }

    DenyList(Metadata metadata, DenyDates dates, Duration lease, InstantSource wallClock) {
        this(metadata, dates, lease, wallClock, _ -> OptionalInt.empty(), Duration.ZERO);
    }

    private DenyList(
            Metadata metadata,
            DenyDates dates,
            Duration lease,
            InstantSource wallClock,
            Function<String, OptionalInt> sharedVersion,
            Duration sharedAge) {
        this.dates = dates;
        this.sharedAge = sharedAge;
        this.sharedVersion = sharedVersion;
        this.clocks = new BothClocks(System::nanoTime, wallClock);
        this.value = new StoredValue<>(metadata, "server.deny-list", FORMAT, Entries.NONE);
        this.lease = lease;
        this.renewalAge = lease.dividedBy(RENEWALS_PER_LEASE);
    }

    /** Returns the stored list, with its accounts in the order of ids. */
    public Entries entries() {
        return value.read();
    }

    /** Returns the new list, once it is in force on every node. */
    public Entries add(Entries entries) throws InterruptedException {
        if (!entries.equals(Entries.NONE)) {
            dates.noteComing(entries.without(entries()), lease);
        }
        Entries changed = change(entries, Set::add);
        dates.settle(entries);
        return changed;
    }

    /** Like {@link #add}, in a replay or a move. The links of those entries that have a date pass if they are earlier. */
    public Entries addDated(Entries entries, List<DenyDate> theirDates) throws InterruptedException {
        Entries listed = entries();
        Set<String> accounts = Set.copyOf(listed.accounts());
        Set<String> prefixes = Set.copyOf(listed.prefixes());
        dates.noteReplayed(theirDates.stream()
                .map(date -> new DenyDate(
                        date.from(),
                        Entries.without(date.accounts(), accounts),
                        Entries.without(date.prefixes(), prefixes)))
                .toList());
        return change(entries, Set::add);
    }

    /** Returns the dates of those of the list's entries whose links may have been accepted at {@code time} or later. */
    public List<DenyDate> datesAfter(long time, Entries list) {
        return dates.after(time, list);
    }

    /** Returns the new list, once it is in force on every node. */
    public Entries remove(Entries entries) throws InterruptedException {
        return change(entries, Set::remove);
    }

    /**
     * Returns a list with every change that had returned before this call. It waits for the voters only if the lease
     * has run out, which under steady ingest takes an outage.
     *
     * @param beforeWaiting may throw, if the batch would be refused anyway
     * @param onHeldUp told again and again while the voters are slow or silent
     * @throws EngineException if this node cannot be sure of the list
     */
    public AccountFilter inForce(Runnable beforeWaiting, Runnable onHeldUp) throws InterruptedException {
        Optional<AccountFilter> leased = inForceAtOnce();
        if (leased.isPresent()) {
            return leased.get();
        }
        CompletableFuture<Copy> renewed;
        try {
            // This comes first, or it might take the failure of this call's own read for an earlier one.
            beforeWaiting.run();
        } finally {
            renewed = renew();
        }
        Copy read = await(renewed, onHeldUp);
        if (!isLeased(read)) {
            throw EngineException.unavailable("This node's copy of the deny-list was too old when it arrived");
        }
        return read.filter();
    }

    /** Like {@link #inForce}, but returns nothing if the lease has run out. */
    public Optional<AccountFilter> inForceAtOnce() {
        Copy held = copy;
        if (held == null || !isLeased(held)) {
            return Optional.empty();
        }
        if (!isYounger(held, renewalAge)) {
            var _ = renew();
        }
        return Optional.of(held.filter());
    }

    /** Tells whether the voters left the last read unanswered, and do not answer the next promptly either. */
    public boolean isOutOfReach() {
        if (!lastReadFailed) {
            return false;
        }
        try {
            var _ = renew().get(PROMPT_MILLIS, TimeUnit.MILLISECONDS);
            return false;
        } catch (TimeoutException | ExecutionException _) {
            return true;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return true;
        }
    }

    private boolean isYounger(Copy held, Duration age) {
        return !clocks.isOlder(held.readAt(), age);
    }

    private boolean isLeased(Copy held) {
        return isYounger(held, lease.minus(sharedAge));
    }

    private Entries change(Entries entries, BiConsumer<Set<String>, String> edit) throws InterruptedException {
        Entries changed = value.update(stored -> {
            Set<String> accounts = new HashSet<>(stored.accounts());
            Set<String> prefixes = new TreeSet<>(stored.prefixes());
            entries.accounts().forEach(account -> edit.accept(accounts, account));
            entries.prefixes().forEach(prefix -> edit.accept(prefixes, prefix));
            ListFullException.requireAtMost(MAX_ACCOUNTS, accounts.size(), "The deny-list", "accounts");
            ListFullException.requireAtMost(MAX_PREFIXES, prefixes.size(), "The deny-list", "prefixes");
            return new Entries(
                    accounts.stream()
                            .map(AccountId::parse)
                            .sorted()
                            .map(AccountId::toString)
                            .toList(),
                    List.copyOf(prefixes));
        });
        // Also if nothing changed: this may repeat a call that stored the change a moment ago.
        Thread.sleep(lease.plus(lease.dividedBy(DRIFT_DIVISOR)));
        return changed;
    }

    private synchronized CompletableFuture<Copy> renew() {
        if (renewal == null || renewal.isDone()) {
            renewal = CompletableFuture.supplyAsync(this::readCopy, Thread::startVirtualThread)
                    .whenComplete((_, failure) -> lastReadFailed = failure != null);
        }
        return renewal;
    }

    private Copy readCopy() {
        BothClocks.Moment start = clocks.now();
        StoredValue.Known<Entries> stored = value.readWithVersion(sharedVersion);
        int edition = stored.version() - Metadata.ABSENT + 1;
        Copy last = copy;
        Copy read;
        if (last != null && last.filter().edition() == edition && !dates.areOutdated(last.spared())) {
            read = new Copy(last.filter(), last.spared(), start);
        } else {
            // An entry's date is stored before the entry, so it is there by now.
            SparedLinks spared =
                    stored.value().equals(Entries.NONE) ? SparedLinks.NONE : dates.sparedOf(stored.value());
            read = new Copy(AccountFilter.of(stored.value(), edition, dates.untilLive(spared)), spared, start);
        }
        copy = read;
        return read;
    }

    private Copy await(CompletableFuture<Copy> renewed, Runnable onHeldUp) throws InterruptedException {
        while (true) {
            try {
                return renewed.get(lease.toMillis() / RENEWALS_PER_LEASE, TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
                onHeldUp.run();
            } catch (ExecutionException e) {
                onHeldUp.run();
                throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
            }
        }
    }
}
