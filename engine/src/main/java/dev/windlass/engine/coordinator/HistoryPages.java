package dev.windlass.engine.coordinator;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.wire.StoredFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Moves old commits out of the control record into pages that never change, and finds them there. */
final class HistoryPages {
    private static final int CACHED_PAGES = 512;
    private static final StoredFormat<Page> FORMAT = new StoredFormat<>("window history", Page.class, "HistoryPage");

    private final Fibers fibers;
    private final Metadata metadata;
    private final int pageCommits;
    private final LinkedHashMap<Long, List<Commit>> cache = new LinkedHashMap<>(16, 0.75f, true);

    private record Page(List<Commit> commits) {}

    HistoryPages(Fibers fibers, Metadata metadata, int pageCommits) {
        this.pageCommits = pageCommits;
        this.fibers = fibers;
        this.metadata = metadata;
    }

    boolean hasFullPage(History history) {
        return history.recent().size() > pageCommits;
    }

    /**
     * Deletes the pages that have expired, then writes those that are full, and returns the history that results. A page
     * holds only what is committed already, so whoever writes it, even a deposed coordinator, writes the same.
     */
    History tidy(History stored) {
        long firstPage = stored.firstPage();
        while (firstPage < stored.nextPage() && lastWindowIn(firstPage) < stored.firstKept()) {
            fibers.await(metadata.delete(key(firstPage)));
            cache.remove(firstPage++);
        }
        long nextPage = stored.nextPage();
        List<Commit> recent = stored.recent();
        while (recent.size() > pageCommits) {
            List<Commit> page = List.copyOf(recent.subList(0, pageCommits));
            fibers.await(metadata.compareAndSet(key(nextPage), Metadata.ABSENT, FORMAT.encode(new Page(page))));
            remember(nextPage++, page);
            recent = recent.subList(pageCommits, recent.size());
        }
        return new History(firstPage, nextPage, List.copyOf(recent), stored.committed(), stored.kept());
    }

    /** Returns the first window whose commit is still stored. */
    long firstWindow(History history) {
        return fibers.retry(() -> find(history, 0, _ -> true), _ -> {})
                .map(Commit::first)
                .orElse(0L);
    }

    /** Returns the first commit that passes a test, among those of the given window and later ones. */
    Optional<Commit> find(History history, long fromWindow, Predicate<Commit> wanted) {
        Predicate<Commit> match = wanted.and(commit -> commit.last() >= fromWindow);
        long low = history.firstPage();
        long high = history.nextPage();
        if (!history.recent().isEmpty() && history.recent().getFirst().first() <= fromWindow) {
            low = high;
        }
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (lastWindowIn(middle) < fromWindow) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        for (long number = low; number < history.nextPage(); number++) {
            Optional<Commit> found = page(number).stream().filter(match).findFirst();
            if (found.isPresent()) {
                return found;
            }
        }
        return history.recent().stream().filter(match).findFirst();
    }

    private long lastWindowIn(long number) {
        List<Commit> page = page(number);
        return page.isEmpty() ? Long.MIN_VALUE : page.getLast().last();
    }

    /** Returns no commits for a page that has expired and been deleted. */
    private List<Commit> page(long number) {
        List<Commit> page = cache.get(number);
        if (page == null) {
            page = fibers.await(metadata.read(key(number)))
                    .map(found -> FORMAT.decode(found.value()).commits())
                    .orElse(List.of());
            remember(number, page);
        }
        return page;
    }

    private void remember(long number, List<Commit> page) {
        cache.put(number, page);
        if (cache.size() > CACHED_PAGES) {
            cache.pollFirstEntry();
        }
    }

    private static String key(long page) {
        return "history-" + page;
    }
}
