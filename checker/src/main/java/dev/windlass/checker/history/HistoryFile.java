package dev.windlass.checker.history;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** A history on disk: a line with the version, then JSON lines with the run and each event. */
public final class HistoryFile implements Closeable {
    /** The format's name and version. The version also changes with the way in which batches expand to links. */
    private static final String FORMAT = "windlass-history 6";

    /**
     * The older formats that can still be read. They only lack some kinds of event, the prefixes of a denial, and whether an expiry
     * forgets accounts.
     */
    private static final List<String> EARLIER_FORMATS = List.of(
            "windlass-history 1",
            "windlass-history 2",
            "windlass-history 3",
            "windlass-history 4",
            "windlass-history 5");

    private final Writer out;

    public HistoryFile(Path file, Run run) throws IOException {
        out = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
        writeLine(FORMAT);
        writeLine(JsonMapper.shared().writeValueAsString(run));
    }

    public static History read(Path file) throws IOException {
        try (BufferedReader in = Files.newBufferedReader(file)) {
            String format = in.readLine();
            if (!FORMAT.equals(format) && EARLIER_FORMATS.stream().noneMatch(earlier -> earlier.equals(format))) {
                throw new IOException(
                        file + " does not start with '" + FORMAT + "', the newest format this version reads");
            }
            Run run = JsonMapper.shared().readValue(in.readLine(), Run.class);
            ObjectReader events = JsonMapper.shared()
                    .readerFor(Event.class)
                    .without(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES);
            return new History(
                    run, in.lines().map(line -> events.<Event>readValue(line)).toList());
        } catch (JacksonException e) {
            throw new IOException(file + " is damaged: " + e.getOriginalMessage(), e);
        }
    }

    /** Appends an event. Any thread may call this. */
    public void add(Event event) {
        try {
            writeLine(JsonMapper.shared().writeValueAsString(event));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized void writeLine(String line) throws IOException {
        out.write(line + "\n");
        out.flush();
    }

    @Override
    public synchronized void close() throws IOException {
        out.close();
    }
}
