package dev.windlass.service.lists;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Keys;
import dev.windlass.components.contraction.removal.IdCover;
import dev.windlass.components.link.LinkRows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.calls.Engine;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.wire.StoredFormat;
import dev.windlass.server.backup.SavedLists.DenyDate;
import dev.windlass.server.stored.StoredValue;
import dev.windlass.service.lists.DenyList.Entries;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the <em>date</em> of each entry of the {@link DenyList}: the time just after the latest of its links that the cluster had accepted
 * when the entry took force. A backup has the list of a later moment than its window. By these dates, a replay lets those links pass.
 *
 * <p>A new entry first gets a date beyond any link that can be accepted now. Once it is in force, a search of the input finds the exact
 * one. So a failure in between can only make a replay accept too much.
 */
public final class DenyDates {
    private static final Logger LOG = LoggerFactory.getLogger(DenyDates.class);
    private static final StoredFormat<Stored> FORMAT =
            new StoredFormat<>("deny-list's dates", Stored.class, "DenyDates");

    /** Twice a full list. The oldest dates are dropped first, whether or not their entries are still listed. */
    private static final int MAX_DATES = 2 * (DenyList.MAX_ACCOUNTS + DenyList.MAX_PREFIXES);

    /** A longer search goes on after the change has returned. */
    private static final Duration SEARCH_PATIENCE = Duration.ofSeconds(1);

    /** Part of the stored format, which describes it. */
    record Date(long entry, long from, @Nullable Long searchWindow, boolean spares) {}

    record Stored(List<Date> dates) {}

    private final StoredValue<Stored> value;
    private final Supplier<Engine> engine;
    private final Supplier<EngineSettings> settings;

    public DenyDates(Metadata metadata, Supplier<Engine> engine, Supplier<EngineSettings> settings) {
        this.value = new StoredValue<>(metadata, "server.deny-dates", FORMAT, new Stored(List.of()));
        this.engine = engine;
        this.settings = settings;
    }

    /** Gives entries that are about to be added a date that is late enough, if they take force within {@code lease}. */
    void noteComing(Entries coming, Duration lease) {
        EngineSettings now = settings.get();
        Optional<Long> unpublished = firstUnpublished();
        long present = now.windowOf(
                ask(Engine::clusterTime).orElseGet(OptionalLong::empty).orElseGet(System::currentTimeMillis)
                        + lease.toMillis());
        long from = now.startOf(Math.max(present, unpublished.orElse(0L)) + now.futureWindows() + 2);
        change(dates -> keysOf(coming)
                .forEach(
                        key -> dates.putLast(key, new Date(key, from, unpublished.orElse(null), /* spares= */ false))));
    }

    /** Gives entries that are about to be added in a replay the date that they had in the backed-up cluster. */
    void noteReplayed(List<DenyDate> coming) {
        change(dates -> coming.forEach(date -> keysOf(new Entries(date.accounts(), date.prefixes()))
                .forEach(key -> dates.putLast(key, new Date(key, date.from(), null, /* spares= */ true)))));
    }

    /** Finds the exact date of those of these entries that lack it. They must be in force. */
    void settle(Entries inForce) throws InterruptedException {
        var _ = Thread.ofVirtual()
                .name("deny-dates")
                .start(() -> search(inForce))
                .join(SEARCH_PATIENCE);
    }

    private void search(Entries inForce) {
        try {
            Map<Long, Date> known = byEntry(value.read());
            List<Date> rough = keysOf(inForce)
                    .mapToObj(known::get)
                    .filter(date -> date != null && date.searchWindow() != null)
                    .toList();
            if (rough.isEmpty()) {
                return;
            }
            long window = rough.stream()
                    .mapToLong(date -> Objects.requireNonNull(date.searchWindow()))
                    .min()
                    .orElseThrow();
            long from = engine.get().timeAfter(IdCover.questionOf(inForce.accounts(), inForce.prefixes()), window);
            change(dates -> rough.forEach(date ->
                    dates.replace(date.entry(), date, new Date(date.entry(), from, null, /* spares= */ false))));
        } catch (EngineException e) {
            LOG.info(
                    "New entries of the deny-list keep a rough date, which only a restore would use: {}",
                    e.getMessage());
        }
    }

    /** Returns the dates of those entries whose links may have been accepted at {@code time} or later. */
    List<DenyDate> after(long time, Entries list) {
        Map<Long, Date> known = byEntry(value.read());
        SortedMap<Long, DenyDate> later = new TreeMap<>();
        for (boolean isPrefix : new boolean[] {false, true}) {
            for (String entry : isPrefix ? list.prefixes() : list.accounts()) {
                Date date = known.get(keyOf(entry, isPrefix));
                if (date != null && date.from() > time) {
                    DenyDate group = later.computeIfAbsent(
                            date.from(), from -> new DenyDate(from, new ArrayList<>(), new ArrayList<>()));
                    (isPrefix ? group.prefixes() : group.accounts()).add(entry);
                }
            }
        }
        return List.copyOf(later.values());
    }

    /** Returns which of a list's links a replay lets pass from now on, by the dates that the windows have not passed. */
    SparedLinks sparedOf(Entries list) {
        Map<Long, Date> known = byEntry(value.read());
        known.values().removeIf(date -> !date.spares());
        if (!known.isEmpty()) {
            long passed = publishedUntil();
            known.values().removeIf(date -> date.from() <= passed);
        }
        return known.isEmpty()
                ? SparedLinks.NONE
                : SparedLinks.of(
                        list,
                        (entry, isPrefix) -> Optional.ofNullable(known.get(keyOf(entry, isPrefix)))
                                .map(Date::from)
                                .orElse(0L));
    }

    /**
     * Narrows these to the links from before the switch to the wall clock, which a writer that is behind may still replay. Later links
     * are new, though a date can be hours ahead. It asks for each link, so that the switch needs no new copy of the list.
     */
    AccountFilter.Sparing untilLive(SparedLinks spared) {
        return (links, row) -> spared.spares(links, row)
                && LinkRows.time(links, row)
                        < ask(Engine::liveAt).orElseGet(OptionalLong::empty).orElse(Long.MAX_VALUE);
    }

    /** Tells whether the windows have passed one of these dates. An earlier link could then get in only by being restamped past it. */
    boolean areOutdated(SparedLinks spared) {
        return !spared.equals(SparedLinks.NONE) && spared.firstDate() <= publishedUntil();
    }

    private long publishedUntil() {
        return settings.get().startOf(firstUnpublished().orElse(0L));
    }

    private Optional<Long> firstUnpublished() {
        return ask(running -> running.latestWindow().orElse(-1) + 1);
    }

    /** Returns nothing while the engine cannot tell. The deny-list needs only the voters, and must work then too. */
    private <T> Optional<T> ask(Function<Engine, T> question) {
        try {
            return Optional.of(question.apply(engine.get()));
        } catch (EngineException _) {
            return Optional.empty();
        }
    }

    private void change(Consumer<SequencedMap<Long, Date>> edit) {
        var _ = value.update(stored -> {
            SequencedMap<Long, Date> dates = byEntry(stored);
            edit.accept(dates);
            return new Stored(dates.values().stream()
                    .skip(Math.max(0, dates.size() - MAX_DATES))
                    .toList());
        });
    }

    private static SequencedMap<Long, Date> byEntry(Stored stored) {
        SequencedMap<Long, Date> dates = new LinkedHashMap<>();
        stored.dates().forEach(date -> dates.put(date.entry(), date));
        return dates;
    }

    private static LongStream keysOf(Entries entries) {
        return LongStream.concat(
                entries.accounts().stream().mapToLong(account -> keyOf(account, /* isPrefix= */ false)),
                entries.prefixes().stream().mapToLong(prefix -> keyOf(prefix, /* isPrefix= */ true)));
    }

    private static long keyOf(String entry, boolean isPrefix) {
        byte[] bytes = entry.getBytes(UTF_8);
        long hash = Keys.hash(bytes, 0, bytes.length);
        return isPrefix ? ~hash : hash;
    }
}
