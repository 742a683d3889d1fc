package dev.windlass.server.files;

import dev.windlass.server.CommandFailure;
import dev.windlass.server.Futures;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file's sections on several threads, and hands them over in order.
 *
 * <p>Each is read as if it began with a row. That is wrong only if the one before it ends inside quotes, and it is then
 * read again from the start of that row.
 */
final class Sections implements AutoCloseable {
    /** More would wait for the one thread that unpacks and decodes. */
    private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

    private static final int AHEAD = 2 * THREADS;

    /** A file whose first rows are all refused is being read wrongly, and the rest would only repeat the message. */
    private static final int HOPELESS_ROWS = 100;

    private record Pending(CompletableFuture<Lines> lines, CompletableFuture<Section> section) {}

    private final TextInput input;
    private final Function<Lines, Section> parser;
    private final ThreadFactory threads = Thread.ofPlatform().daemon().factory();
    private final ExecutorService decoder = Executors.newSingleThreadExecutor(threads);
    private final ExecutorService parsers = Executors.newFixedThreadPool(THREADS, threads);
    private final Queue<Pending> pending = new ArrayDeque<>();
    private Section.@Nullable Unfinished unfinished;

    private Sections(TextInput input, Lines start, Function<Lines, Section> parser) {
        this.input = input;
        this.parser = parser;
        parse(CompletableFuture.completedFuture(start));
    }

    /**
     * Returns a file's records in the order of their windows. The tally gets every row that is not among them.
     *
     * @param width the number of a record's fields, of which the first is its time
     */
    static SortedRows sort(
            String file,
            Header header,
            int width,
            Duration window,
            Tally tally,
            Function<Layout, Section.Reader> readerOf) {
        if (window.toMillis() < 1) {
            throw new CommandFailure("a window lasts at least 1ms");
        }
        String name = file.equals(TextInput.STANDARD_INPUT) ? "standard input" : file;
        SortedRows sorted = new SortedRows(width, window.toMillis(), SortedRows.RUN_BYTES);
        try (TextInput input = new TextInput(file, header.options())) {
            Lines start = input.start();
            Layout layout = Layout.detect(start, header);
            Section.Reader reader = readerOf.apply(layout);
            tally.say("Reading " + name + ": " + layout.describe() + ", " + reader.description());
            try (Sections sections = new Sections(input, start, lines -> new Section(lines, layout, width, reader))) {
                sections.copy(sorted, tally);
            }
            return sorted;
        } catch (CommandFailure | IOException | UncheckedIOException e) {
            sorted.close();
            throw new CommandFailure(
                    (e instanceof FileNotFoundException ? "cannot read " : name + ": ") + e.getMessage(), e);
        }
    }

    private void copy(SortedRows sorted, Tally tally) {
        for (Section section = next(); section != null; section = next()) {
            sorted.add(section.records);
            long rows = section.records.size() + section.refusals.size() + section.skipped;
            tally.count(rows, section.skipped, input.shareRead());
            for (Section.Refusal refusal : section.refusals) {
                tally.refuse(refusal.line(), Tally.INVALID, refusal.detail());
                if (tally.refused() == HOPELESS_ROWS && sorted.size() == 0) {
                    tally.say("Stopped at line " + refusal.line());
                    throw new CommandFailure("none of its first rows is valid. See --src, --dst, --time, --separator");
                }
            }
        }
    }

    /** Returns the next section, or null at the end of the file. */
    private @Nullable Section next() {
        while (pending.size() < AHEAD) {
            parse(CompletableFuture.supplyAsync(input::nextLines, decoder));
        }
        Pending next = pending.remove();
        Lines lines = Futures.resultOf(next.lines());
        Section.Unfinished open = unfinished;
        if (open != null && (lines.text().isEmpty() || open.lines().text().length() > Row.MAX_CHARS)) {
            throw open.failure();
        }
        if (lines.text().isEmpty()) {
            return null;
        }
        Section section = open == null
                ? Futures.resultOf(next.section())
                : parser.apply(open.lines().followedBy(lines));
        unfinished = section.unfinished;
        return section;
    }

    private void parse(CompletableFuture<Lines> lines) {
        pending.add(new Pending(lines, lines.thenApplyAsync(parser, parsers)));
    }

    @Override
    public void close() {
        decoder.shutdownNow();
        parsers.shutdownNow();
    }
}
