package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** Some of the links of a {@linkplain Batch#joining compact batch}, encoded ahead of time and on any thread. */
public final class CompactLinks {
    private static final byte[] HEADER = "src,dst,time,kind\n".getBytes(UTF_8);
    private static final int USUAL_ROW_CHARS = 64;

    private final byte[] csv;
    private final int count;
    private final boolean startsLikeHeader;

    private CompactLinks(byte[] csv, int count, boolean startsLikeHeader) {
        this.csv = csv;
        this.count = count;
        this.startsLikeHeader = startsLikeHeader;
    }

    /** Returns nothing if a link has half a surrogate pair, which has no UTF-8. */
    public static Optional<CompactLinks> of(List<Link> links) {
        StringBuilder rows = new StringBuilder(USUAL_ROW_CHARS * links.size());
        for (Link link : links) {
            appendQuoted(rows, link.src()).append(',');
            appendQuoted(rows, link.dst()).append(',').append(link.time());
            if (link.kind() != null) {
                appendQuoted(rows.append(','), link.kind());
            }
            rows.append('\n');
        }
        String text = rows.toString();
        // String.getBytes is far faster than a strict encoder, but puts a question mark for what it cannot encode.
        byte[] csv = text.getBytes(UTF_8);
        return new String(csv, UTF_8).equals(text)
                ? Optional.of(
                        new CompactLinks(csv, links.size(), !links.isEmpty() && looksLikeHeader(links.getFirst())))
                : Optional.empty();
    }

    public int count() {
        return count;
    }

    /** Returns how many bytes these links take in a batch's body. */
    public int bytes() {
        return csv.length;
    }

    static byte[] join(List<CompactLinks> parts) {
        // Add a header only if the first link would be mistaken for one. Other batches must keep the same bytes when
        // they are built again after an upgrade.
        byte[] header = !parts.isEmpty() && parts.getFirst().startsLikeHeader ? HEADER : new byte[0];
        int bytes = header.length;
        for (CompactLinks part : parts) {
            bytes += part.csv.length;
        }
        ByteBuffer body = ByteBuffer.allocate(bytes).put(header);
        for (CompactLinks part : parts) {
            body.put(part.csv);
        }
        return body.array();
    }

    /**
     * Tells whether a node would mistake this link for a CSV header, because its fields are the columns' names, in
     * any order and case.
     */
    private static boolean looksLikeHeader(Link link) {
        return link.kind() != null
                && link.src().strip().length() <= "time".length()
                && Stream.of(link.src(), link.dst(), link.kind())
                        .map(field -> field.strip().toLowerCase(Locale.ROOT))
                        .toList()
                        .containsAll(List.of("src", "dst", "time"));
    }

    private static StringBuilder appendQuoted(StringBuilder rows, String text) {
        return rows.append('"').append(text.replace("\"", "\"\"")).append('"');
    }
}
