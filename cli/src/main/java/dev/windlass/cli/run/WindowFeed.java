package dev.windlass.cli.run;

import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.files.FileLinks;
import dev.windlass.files.SortedRows;
import dev.windlass.files.Tally;
import dev.windlass.text.CommandFailure;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Feeds the links of files to a runner a piece at a time, so that memory grows with the accounts, and not with the links. */
final class WindowFeed {
    private static final int BATCH_LINKS = 1 << 16;
    private static final long PIECE_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);

    // Small windows are run in one shared loop: up to this many windows, with up to this many links together.
    private static final int SHARING_WINDOWS = 256;
    private static final int SHARED_LINKS = 32_768;

    private final SortedRows links;
    private final LocalRunner runner;
    private final Tally tally;

    WindowFeed(SortedRows links, LocalRunner runner, Tally tally) {
        this.links = links;
        this.runner = runner;
        this.tally = tally;
    }

    /**
     * Runs each piece of the links as a window, numbered from 0, and returns the last number. That is enough if the labels do not
     * depend on the real windows.
     */
    long runPieces() {
        long number = 0;
        do {
            runner.run(number++, links.hasNext() ? nextPiece() : List.of());
            showProgress();
        } while (links.hasNext());
        return number - 1;
    }

    /** Runs each link in the window of its time, and returns the last window. */
    long runWindows() {
        long window = 0;
        SortedMap<Long, List<Rows>> small = new TreeMap<>();
        for (long waiting = 0; links.hasNext(); ) {
            window = links.nextWindow();
            List<Rows> first = nextPiece();
            if (hasMoreOf(window)) {
                runTogether(small);
                runner.runInPasses(window, new Passes(window, first), _ -> false);
                runner.mergeSets();
                continue;
            }
            waiting = (small.isEmpty() ? 0 : waiting)
                    + first.stream().mapToLong(Rows::size).sum();
            small.put(window, first);
            if (small.size() == SHARING_WINDOWS || waiting >= SHARED_LINKS) {
                runTogether(small);
            }
        }
        runTogether(small);
        return window;
    }

    private void runTogether(SortedMap<Long, List<Rows>> windows) {
        if (!windows.isEmpty()) {
            runner.runBacklog(windows, _ -> false);
            runner.mergeSets();
            windows.clear();
            showProgress();
        }
    }

    private boolean hasMoreOf(long window) {
        return links.hasNext() && links.nextWindow() == window;
    }

    private List<Rows> nextPiece() {
        List<Rows> batches = new ArrayList<>();
        long window = links.nextWindow();
        for (long bytes = 0; bytes < PIECE_BYTES && hasMoreOf(window); ) {
            Rows batch = new Rows(FileLinks.WIDTH);
            links.take(batch, BATCH_LINKS);
            batches.add(FileLinks.plain(batch));
            bytes += batch.encodedBytes();
            tally.accept(batch.size());
        }
        return batches;
    }

    private void showProgress() {
        tally.progress(() -> "Ran " + tally.accepted() + " of " + links.size() + " links");
    }

    /** Supplies a large window's links piece by piece, one piece for each pass. */
    private final class Passes implements Iterator<List<Rows>> {
        private final long window;
        private final List<Rows> first;
        private int taken;

        Passes(long window, List<Rows> first) {
            this.window = window;
            this.first = first;
        }

        @Override
        public boolean hasNext() {
            return taken == 0 || hasMoreOf(window);
        }

        @Override
        public List<Rows> next() {
            if (taken == LoopContext.MAX_PASSES) {
                throw new CommandFailure(
                        "Window " + window + " has too many links for this heap. Give a shorter --window");
            }
            showProgress();
            return taken++ == 0 ? first : nextPiece();
        }
    }
}
