package dev.windlass.server.files;

import dev.windlass.server.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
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

    private record Pending(CompletableFuture<Lines> lines, CompletableFuture<Section> section) {}

    private final TextInput input;
    private final ThreadLocal<LinkReader> readers;
    private final ThreadFactory threads = Thread.ofPlatform().daemon().factory();
    private final ExecutorService decoder = Executors.newSingleThreadExecutor(threads);
    private final ExecutorService parsers = Executors.newFixedThreadPool(THREADS, threads);
    private final Queue<Pending> pending = new ArrayDeque<>();
    private Section.@Nullable Unfinished unfinished;

    Sections(TextInput input, Supplier<LinkReader> newReader) {
        this.input = input;
        this.readers = ThreadLocal.withInitial(newReader);
    }

    /** Returns the next section, or null at the end of the file. */
    @Nullable
    Section next() {
        while (pending.size() < AHEAD) {
            CompletableFuture<Lines> lines = CompletableFuture.supplyAsync(this::nextLines, decoder);
            pending.add(new Pending(lines, lines.thenApplyAsync(this::read, parsers)));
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
                : read(open.lines().followedBy(lines));
        unfinished = section.unfinished;
        return section;
    }

    private Lines nextLines() {
        try {
            return input.nextLines();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Section read(Lines lines) {
        return lines.text().isEmpty() ? new Section() : readers.get().read(lines);
    }

    @Override
    public void close() {
        decoder.shutdownNow();
        parsers.shutdownNow();
        readers.remove();
    }
}
