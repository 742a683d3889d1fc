package dev.windlass.files;

import static java.util.Objects.requireNonNull;

import dev.windlass.files.folders.Part;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Futures;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a text file's sections on several threads, and hands them over in order.
 *
 * <p>Each is read as if it began with a row. That is wrong only if the one before it ends inside quotes, and it is then
 * read again from the start of that row.
 */
final class TextTable implements Table {
    /** The most threads that parse. More would only wait for the one thread that unpacks and decodes. */
    private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

    static final int AHEAD = 2 * THREADS;

    private record Pending(CompletableFuture<Lines> lines, CompletableFuture<Section> section) {}

    private final Part part;
    private final TextInput input;
    private final Lines start;
    private final ThreadFactory threads = Thread.ofPlatform().daemon().factory();
    private final ExecutorService decoder = Executors.newSingleThreadExecutor(threads);
    private final ExecutorService parsers = Executors.newFixedThreadPool(THREADS, threads);
    private final Queue<Pending> pending = new ArrayDeque<>();
    private @Nullable Layout layout;
    private @Nullable HiddenRows hidden;
    private Section.@Nullable Unfinished unfinished;

    TextTable(Part part, FileOptions options) throws IOException {
        this.part = part;
        input = new TextInput(part.file(), options);
        start = input.start();
    }

    @Override
    public boolean isBlank() {
        return start.text().length() < TextInput.SECTION_CHARS && start.text().isBlank();
    }

    @Override
    public List<String> lastSkipped() {
        return input.lastSkipped();
    }

    @Override
    public boolean hasHeader(Header finder) {
        try {
            Layout alone = Layout.detect(start, part, finder);
            layout = alone.names().isEmpty() ? null : alone;
        } catch (CommandFailure unclear) {
            // Another file's header may settle the layout. If none does, the failure is thrown again later.
            layout = null;
        }
        return layout != null;
    }

    @Override
    public Layout layout(Header finder) {
        if (layout == null) {
            layout = Layout.detect(start, part, finder);
        }
        return layout;
    }

    @Override
    public @Nullable Section next(Section.Reader reader, int width) {
        Layout settled = requireNonNull(layout);
        if (pending.isEmpty() && settled.separator() != null) {
            hidden = new HiddenRows(settled, settled.separator(), reader.columns(), reader.ids());
        }
        HiddenRows check = hidden;
        Function<Lines, Section> parser = lines -> Section.of(lines, settled, width, reader, check);
        while (pending.size() < AHEAD) {
            CompletableFuture<Lines> lines = pending.isEmpty()
                    ? CompletableFuture.completedFuture(start)
                    : CompletableFuture.supplyAsync(input::nextLines, decoder);
            pending.add(new Pending(lines, lines.thenApplyAsync(parser, parsers)));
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

    @Override
    public String shareRead() {
        return input.shareRead();
    }

    @Override
    public void close() throws IOException {
        decoder.shutdownNow();
        parsers.shutdownNow();
        input.close();
    }
}
