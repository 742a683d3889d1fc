package dev.windlass.engine.writers;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Scope;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.log.Cell;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.protocol.WriterCalls.WriterId;
import dev.windlass.engine.wire.StoredFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the writers in numbered pages of the metadata store, for one term. The control record counts the pages, and a new
 * coordinator rewrites each before it closes a window. So a predecessor either has stored a writer by then, or never will.
 */
final class WriterPages {
    /** The most writers in one stored page. With the longest names, a page then has 120 kB. */
    private static final int PAGE_WRITERS = 500;

    /** After a write, a page waits a millisecond for each so many of its writers, so that many changes share few writes. */
    private static final int WRITERS_PER_MILLI = 5;

    private static final StoredFormat<Stored> FORMAT = new StoredFormat<>("writers", Stored.class, "WriterPage");

    private record Stored(long term, List<Writer.Saved> writers, long greatestReplayedMark) {}

    private static final class Page {
        final int number;
        final Map<WriterId, Writer> writers = new LinkedHashMap<>();

        @Nullable
        Cell<Stored> cell;

        long changes;
        long storedChanges;

        Page(int number) {
            this.number = number;
        }
    }

    /** A writer's page, and the number of the page's change that must be stored for the writer to be durable. */
    private record Place(Page page, long change) {}

    private final Fibers fibers;
    private final Metadata metadata;
    private final Scope scope;
    private final long term;
    private final IntConsumer storeCount;
    private final Consumer<Writer> onGone;
    private final Signal changed;
    private final List<Page> pages = new ArrayList<>();
    private final Map<WriterId, Place> places = new HashMap<>();

    /**
     * The greatest mark that any writer has given during a replay. Every page is written with it, so it is stored no later than that
     * writer's removal.
     */
    private long greatestReplayedMark;

    /** {@code storeCount} returns once the control record counts so many pages, and {@code onGone} is told of each ended writer. */
    WriterPages(
            Fibers fibers, Metadata metadata, Scope scope, long term, IntConsumer storeCount, Consumer<Writer> onGone) {
        this.fibers = fibers;
        this.metadata = metadata;
        this.scope = scope;
        this.term = term;
        this.storeCount = storeCount;
        this.onGone = onGone;
        this.changed = new Signal(fibers);
    }

    /** Takes over the previous coordinator's pages and their writers, or throws if there is a later coordinator already. */
    void takeOver(int count, Function<Writer.Saved, Writer> recall) {
        while (pages.size() < count) {
            addPage();
        }
        fibers.forEach(pages, page -> {
            Stored stored = claim(page).value();
            noteReplayedMark(stored.greatestReplayedMark());
            for (Writer.Saved saved : stored.writers()) {
                page.writers.put(saved.id(), recall.apply(saved));
                places.put(saved.id(), new Place(page, 0));
            }
        });
    }

    /** Returns the greatest mark that any writer of a replay has given, or 0. */
    long greatestReplayedMark() {
        return greatestReplayedMark;
    }

    void noteReplayedMark(long mark) {
        greatestReplayedMark = Math.max(greatestReplayedMark, mark);
    }

    /**
     * Schedules storing a writer as it is now. A writer that takes over another's name takes its page too, so that no name is stored
     * twice.
     */
    void store(Writer writer) {
        Place known = places.get(writer.id());
        Page page = known == null ? pageWithRoom() : known.page();
        page.writers.put(writer.id(), writer);
        places.put(writer.id(), new Place(page, ++page.changes));
        changed.raise();
    }

    /** Returns a test of whether all that has been {@linkplain #store asked} for a name until now is stored. */
    BooleanSupplier whetherStored(WriterId id) {
        Place place = places.get(id);
        return () -> place == null || place.page().storedChanges >= place.change();
    }

    Signal changed() {
        return changed;
    }

    private Page pageWithRoom() {
        return pages.stream()
                .filter(page -> page.writers.size() < PAGE_WRITERS)
                .findFirst()
                .orElseGet(this::addPage);
    }

    private Page addPage() {
        Page page = new Page(pages.size());
        pages.add(page);
        scope.spawn(() -> keepStored(page));
        return page;
    }

    private void keepStored(Page page) {
        try {
            while (true) {
                changed.await(() -> page.changes > page.storedChanges);
                if (page.cell == null) {
                    storeCount.accept(page.number + 1);
                    var _ = claim(page);
                }
                write(page);
                fibers.sleep(page.writers.size() / WRITERS_PER_MILLI);
            }
        } catch (EngineException _) {
            // A later coordinator has taken the page, so this coordinator's next write of the control record will end
            // its term.
        }
    }

    private void write(Page page) {
        long changes = page.changes;
        List<Writer> ending =
                page.writers.values().stream().filter(Writer::isEnding).toList();
        List<Writer.Saved> staying = page.writers.values().stream()
                .filter(writer -> !writer.isEnding())
                .map(Writer::save)
                .toList();
        Objects.requireNonNull(page.cell).update(_ -> new Stored(term, staying, greatestReplayedMark));
        page.storedChanges = changes;
        for (Writer writer : ending) {
            if (page.writers.remove(writer.id(), writer)) {
                places.remove(writer.id());
                onGone.accept(writer);
            }
        }
        changed.raise();
    }

    private Cell<Stored> claim(Page page) {
        while (true) {
            Cell<Stored> cell = fibers.retry(
                    () -> Cell.read(fibers, metadata, "writers-" + page.number, FORMAT, new Stored(0, List.of(), 0)),
                    _ -> {});
            if (cell.value().term() > term) {
                throw EngineException.unavailable("The cluster has changed its coordinator");
            }
            try {
                cell.update(found -> new Stored(term, found.writers(), found.greatestReplayedMark()));
                page.cell = cell;
                return cell;
            } catch (EngineException _) {
                // Another coordinator has written the page. It may have been an earlier one, so try again.
            }
        }
    }
}
