package dev.windlass.server.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The SHA-256 of each file by its name, in the form that {@code sha256sum} writes and checks. */
record Checksums(SortedMap<String, String> byFile) {
    private static final String SEPARATOR = "  ";

    /** Parses the list of checksums. It skips damaged lines, so their files have no checksum. */
    static Checksums parse(byte[] text) {
        SortedMap<String, String> byFile = new TreeMap<>();
        new String(text, US_ASCII)
                .lines()
                .map(line -> line.split(SEPARATOR, 2))
                .filter(parts -> parts.length == 2)
                .forEach(parts -> byFile.put(parts[1], parts[0]));
        return new Checksums(byFile);
    }

    static String of(byte[] content) {
        return HexFormat.of().formatHex(newDigest().digest(content));
    }

    static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("Every JDK has SHA-256", e);
        }
    }

    byte[] toText() {
        return byFile.entrySet().stream()
                .map(Checksums::line)
                .collect(Collectors.joining())
                .getBytes(US_ASCII);
    }

    /** Returns a number that stands for the content of all the files. */
    long id() {
        return HexFormat.fromHexDigitsToLong(of(toText()), 0, 2 * Long.BYTES) >>> 1;
    }

    private static String line(Map.Entry<String, String> entry) {
        return entry.getValue() + SEPARATOR + entry.getKey() + "\n";
    }
}
