package dev.windlass.files;

import dev.windlass.files.parquet.ParquetFile;
import dev.windlass.text.CommandFailure;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.commons.io.input.XmlStreamReader;

/**
 * A file or standard input as text, unpacked if it is gzip. It is read once, so a pipe will do.
 *
 * <p>Bytes that are not valid become U+FFFD, so that the row that holds them can be refused by its line number.
 */
final class TextInput implements Closeable {
    static final int SECTION_CHARS = 1 << 18;

    static final String STANDARD_INPUT = "-";
    private static final int BUFFER_BYTES = 1 << 16;
    private static final int MAX_LINE_CHARS = 1 << 24;

    private final InputStream raw;
    private final BoundedInputStream counted;
    private final long sizeBytes;
    private final boolean gzip;
    private final BufferedReader reader;
    private final char[] section = new char[SECTION_CHARS];
    private long nextLine = 1;
    private final Queue<String> lastSkipped = new ArrayDeque<>();

    TextInput(String file, FileOptions options) throws IOException {
        raw = file.equals(STANDARD_INPUT) ? System.in : new FileInputStream(file);
        sizeBytes = file.equals(STANDARD_INPUT) ? 0 : Files.size(Path.of(file));
        counted = BoundedInputStream.builder().setInputStream(raw).get();
        InputStream bytes = new BufferedInputStream(counted, BUFFER_BYTES);
        bytes.mark(2);
        gzip = (bytes.read() | bytes.read() << Byte.SIZE) == GZIPInputStream.GZIP_MAGIC;
        bytes.reset();
        try {
            if (gzip) {
                // The JDK's stream takes a damaged later member for the end of the file.
                bytes = GzipCompressorInputStream.builder()
                        .setInputStream(bytes)
                        .setDecompressConcatenated(true)
                        .get();
            }
            // Despite its name, this is the library's reader for any text that may start with a byte order mark.
            reader = new BufferedReader(XmlStreamReader.builder()
                    .setInputStream(bytes)
                    .setCharset(options.encoding)
                    .get());
            for (String line; nextLine <= options.skipLines && (line = reader.readLine()) != null; nextLine++) {
                if (!line.isBlank()) {
                    lastSkipped.add(line);
                }
                if (lastSkipped.size() > Sample.MAX_ROWS) {
                    lastSkipped.remove();
                }
            }
        } catch (IOException e) {
            throw failure(e);
        }
    }

    List<String> lastSkipped() {
        return List.copyOf(lastSkipped);
    }

    /** Consumes the first lines, which must look like text. */
    Lines start() {
        Lines start = nextLines();
        if (ParquetFile.isStartOfOne(start.text())) {
            throw new CommandFailure(
                    "this is Parquet, which is read from its end. Name the file itself, not a pipe or an archive");
        }
        if (start.text().chars().limit(100).filter(c -> c == 0).count() > 3) {
            throw new CommandFailure("this is not text. Save a spreadsheet as CSV, unpack an archive,"
                    + " or add --encoding UTF-16LE if that is what it is");
        }
        return start;
    }

    /** Consumes about {@link #SECTION_CHARS} of whole lines. At the end of the file there are none. */
    Lines nextLines() {
        try {
            String start = new String(section, 0, IOUtils.read(reader, section));
            String text = start.length() < SECTION_CHARS ? start : start + restOfLine(start);
            Lines lines = new Lines(nextLine, text);
            nextLine = lines.nextLine();
            return lines;
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private String restOfLine(String start) throws IOException {
        StringBuilder rest = new StringBuilder();
        int c = reader.read();
        for (; c >= 0 && c != '\n' && c != '\r'; c = reader.read()) {
            if (rest.append((char) c).length() > MAX_LINE_CHARS) {
                throw new CommandFailure("line %d has over %,d characters. Put each link on a line"
                        .formatted(new Lines(nextLine, start).nextLine(), MAX_LINE_CHARS));
            }
        }
        reader.mark(1);
        if (c == '\r' && reader.read() == '\n') {
            return rest + "\r\n";
        }
        reader.reset();
        return c < 0 ? rest.toString() : rest.append((char) c).toString();
    }

    private UncheckedIOException failure(IOException cause) {
        String problem = cause instanceof EOFException ? "it is cut short" : cause.getMessage();
        return new UncheckedIOException(gzip ? "the gzip data is damaged: " + problem : problem, cause);
    }

    /** Returns how far the reading has come, such as " (40%)", or nothing if the size is unknown. */
    String shareRead() {
        return sizeBytes == 0 ? "" : " (" + 100 * counted.getCount() / sizeBytes + "%)";
    }

    /** Closing the reader would wait for a thread that is reading ahead from a silent pipe. */
    @Override
    public void close() throws IOException {
        raw.close();
    }
}
