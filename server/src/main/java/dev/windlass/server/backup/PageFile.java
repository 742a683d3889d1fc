package dev.windlass.server.backup;

import dev.windlass.engine.backup.Page;
import dev.windlass.text.CommandFailure;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;

/** One partition's pages, in order. Each follows its length, which is a big-endian 32-bit number. */
public record PageFile(Path path) {
    /** A restore sends each page as one request's body. */
    public static final int MAX_PAGE_BYTES = 16 << 20;

    /** Creates the file from the pages at each position in turn, and returns its SHA-256. */
    String write(LongFunction<byte[]> pageAt) throws IOException {
        MessageDigest digest = Checksums.newDigest();
        try (OutputStream file = Files.newOutputStream(path, StandardOpenOption.CREATE_NEW)) {
            DataOutputStream out = new DataOutputStream(new DigestOutputStream(file, digest));
            for (long position = Page.FIRST; position != Page.END; ) {
                byte[] page = pageAt.apply(position);
                position = decode(page).next();
                out.writeInt(page.length);
                out.write(page);
            }
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    /** Reads every page, and returns the file's SHA-256. */
    String check() throws IOException {
        MessageDigest digest = Checksums.newDigest();
        try (InputStream in = new DigestInputStream(Files.newInputStream(path), digest)) {
            while (decode(readPage(in)).next() != Page.END) {}
            in.transferTo(OutputStream.nullOutputStream());
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    /**
     * Hands over the page at {@code wanted}, and then whichever the receiver names, until that is {@link Page#END}. A
     * receiver that has lost its pages names an earlier one, and the file is read again.
     */
    public void send(long wanted, ToLongFunction<byte[]> receiver) throws IOException {
        while (wanted != Page.END) {
            wanted = sendOnce(wanted, receiver);
        }
    }

    private long sendOnce(long first, ToLongFunction<byte[]> receiver) throws IOException {
        long wanted = first;
        try (InputStream in = Files.newInputStream(path)) {
            while (true) {
                byte[] bytes = readPage(in);
                Page page = decode(bytes);
                if (page.position() == wanted) {
                    wanted = receiver.applyAsLong(bytes);
                    if (wanted != page.next() || wanted == Page.END) {
                        return wanted;
                    }
                } else if (page.next() == Page.END) {
                    throw new CommandFailure("The cluster asks for a page that " + path + " does not hold");
                }
            }
        }
    }

    private byte[] readPage(InputStream in) throws IOException {
        try {
            DataInputStream data = new DataInputStream(in);
            int length = data.readInt();
            if (length <= 0 || length > MAX_PAGE_BYTES) {
                throw new CommandFailure(path + " is damaged. No page has " + length + " bytes");
            }
            byte[] page = new byte[length];
            data.readFully(page);
            return page;
        } catch (EOFException e) {
            throw new CommandFailure(path + " is cut short: it ends before its last page", e);
        }
    }

    private Page decode(byte[] page) {
        try {
            return Page.decode(page);
        } catch (IllegalArgumentException e) {
            throw new CommandFailure(path + " is damaged. " + e.getMessage(), e);
        }
    }
}
