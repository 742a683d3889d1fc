package dev.windlass.engine.coordinator;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.protocol.Commit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/** Moves old commits out of the control record into pages that never change, and finds them there. */
final class HistoryPages {
    private static final int CACHED_PAGES = 512;

    /** The most totals of windows that are cached. They take about 15 MB. */
    private static final int CACHED_TOTALS = 150_000;

    private final Fibers fibers;
    private final Metadata metadata;
    private final int pageCommits;
    private final LinkedHashMap<Long, List<Commit>> cache = new LinkedHashMap<>(16, 0.75f, true);
    private long cachedTotals;

    HistoryPages(Fibers fibers, Metadata metadata, int pageCommits) {
        this.pageCommits = pageCommits;
        this.fibers = fibers;
        this.metadata = metadata;
    }

    boolean hasFullPage(History history) {
        return commitsOfFullPage(history.recent()) > 0;
    }

    /**
     * Deletes the pages that have expired, then writes those that are full, and returns the history that results. A page
     * holds only what is committed already, so whoever writes it, even a deposed coordinator, writes the same commits.
     */
    History tidy(History stored) {
        long firstPage = stored.firstPage();
        while (firstPage < stored.nextPage() && lastWindowIn(firstPage) < stored.firstKept()) {
            fibers.await(metadata.delete(key(firstPage)));
            forget(firstPage++);
        }
        long nextPage = stored.nextPage();
        List<Commit> recent = stored.recent();
        while (commitsOfFullPage(recent) > 0) {
            List<Commit> page = store(nextPage++, List.copyOf(recent.subList(0, commitsOfFullPage(recent))));
            recent = recent.subList(Math.min(page.size(), recent.size() - 1), recent.size());
        }
        return new History(
                firstPage, nextPage, List.copyOf(recent), stored.committed(), stored.kept(), stored.emptyBefore());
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

    /** Returns how many of the first commits make a page, or 0 if they are too few. The latest always stays in the record. */
    private int commitsOfFullPage(List<Commit> recent) {
        long bytes = 0;
        for (int count = 1; count < recent.size(); count++) {
            bytes += CommitSizes.of(recent.get(count - 1));
            if (count == pageCommits || bytes >= CommitSizes.PAGE_BYTES) {
                return count;
            }
        }
        return 0;
    }

    /** Returns the commits that the page has now. A coordinator of another release may have ended it elsewhere. */
    private List<Commit> store(long number, List<Commit> commits) {
        forget(number);
        if (fibers.await(metadata.compareAndSet(key(number), Metadata.ABSENT, new HistoryPage(commits).encode()))) {
            remember(number, commits);
            return commits;
        }
        List<Commit> found = page(number);
        // If the page is missing, a later coordinator has let it expire. This one then cannot store its record, so the
        // result does not matter.
        return found.isEmpty() ? commits : found;
    }

    private long lastWindowIn(long number) {
        List<Commit> page = page(number);
        return page.isEmpty() ? Long.MIN_VALUE : page.getLast().last();
    }

    /** Returns no commits for a page that has expired and been deleted. */
    private List<Commit> page(long number) {
        List<Commit> page = cache.get(number);
        if (page == null) {
            Optional<byte[]> stored = fibers.await(metadata.read(key(number))).map(found -> found.value());
            page = stored.map(bytes -> HistoryPage.decode(bytes).commits()).orElse(List.of());
            remember(number, page);
        }
        return page;
    }

    private void remember(long number, List<Commit> page) {
        forget(number);
        cache.put(number, page);
        cachedTotals += totalsIn(page);
        while (cache.size() > CACHED_PAGES || (cache.size() > 1 && cachedTotals > CACHED_TOTALS)) {
            forget(cache.sequencedKeySet().getFirst());
        }
    }

    private void forget(long number) {
        cachedTotals -= totalsIn(Objects.requireNonNullElse(cache.remove(number), List.of()));
    }

    private static long totalsIn(List<Commit> page) {
        return page.stream().mapToLong(commit -> commit.totals().size()).sum();
    }

    private static String key(long page) {
        return "history-" + page;
    }
}
