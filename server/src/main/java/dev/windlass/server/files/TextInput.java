package dev.windlass.server.files;

import dev.windlass.server.CommandFailure;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * A file or standard input as text, unpacked if it is gzip. It is read once, so a pipe will do.
 *
 * <p>Bytes that are not valid become U+FFFD, so that the row that holds them can be refused by its line number.
 */
final class TextInput implements Closeable {
    static final String STANDARD_INPUT = "-";
    static final int SECTION_CHARS = 1 << 18;

    private static final int BUFFER_BYTES = 1 << 16;
    private static final int START_CHARS = 1 << 18;
    private static final int MAX_LINE_CHARS = 1 << 24;

    private final BoundedInputStream counted;
    private final long sizeBytes;
    private final BufferedReader reader;
    private final InputStream raw;
    private final char[] section = new char[SECTION_CHARS];
    private long nextLine = 1;

    private TextInput(InputStream raw, long sizeBytes, Charset encoding) throws IOException {
        this.raw = raw;
        this.sizeBytes = sizeBytes;
        counted = BoundedInputStream.builder().setInputStream(raw).get();
        BOMInputStream bytes = BOMInputStream.builder()
                .setInputStream(unpacked(new BufferedInputStream(counted, BUFFER_BYTES)))
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        Charset charset = bytes.hasBOM() ? Charset.forName(bytes.getBOMCharsetName()) : encoding;
        reader = new BufferedReader(new InputStreamReader(bytes, charset));
    }

    static TextInput open(String file, Charset encoding) throws IOException {
        if (file.equals(STANDARD_INPUT)) {
            return new TextInput(System.in, 0, encoding);
        }
        return new TextInput(new FileInputStream(file), Files.size(Path.of(file)), encoding);
    }

    private static InputStream unpacked(BufferedInputStream in) throws IOException {
        in.mark(2);
        int magic = in.read() | in.read() << Byte.SIZE;
        in.reset();
        return magic == GZIPInputStream.GZIP_MAGIC ? new GZIPInputStream(in, BUFFER_BYTES) : in;
    }

    /** Returns the first whole lines, without consuming them. */
    String start() throws IOException {
        char[] chars = new char[START_CHARS];
        reader.mark(START_CHARS + 1);
        String start = new String(chars, 0, IOUtils.read(reader, chars));
        reader.reset();
        if (start.chars().limit(100).filter(c -> c == 0).count() > 3) {
            throw new CommandFailure("this is not text. Save a spreadsheet as CSV, unpack an archive,"
                    + " or add --encoding UTF-16LE if that is what it is");
        }
        if (start.length() < START_CHARS) {
            return start;
        }
        int end = Math.max(start.lastIndexOf('\n'), start.lastIndexOf('\r'));
        if (end < 0) {
            throw new CommandFailure("line 1 has over %,d characters. Put each link on a line".formatted(START_CHARS));
        }
        return start.substring(0, end + 1);
    }

    /** Consumes about {@link #SECTION_CHARS} of whole lines. At the end of the file there are none. */
    Lines nextLines() throws IOException {
        String start = new String(section, 0, IOUtils.read(reader, section));
        Lines lines = new Lines(nextLine, start.length() < SECTION_CHARS ? start : start + restOfLine(start));
        nextLine = lines.nextLine();
        return lines;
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

    BufferedReader reader() {
        return reader;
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
