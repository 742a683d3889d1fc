package dev.windlass.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.client.Batch;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The formats of a batch. Generated ids never need quoting or escaping. */
public enum Encoding {
    BINARY("application/octet-stream"),
    CSV("text/csv"),
    NDJSON("application/x-ndjson");

    private final String contentType;

    Encoding(String contentType) {
        this.contentType = contentType;
    }

    String contentType() {
        return contentType;
    }

    /** Encodes triples of src, dst and time. */
    byte[] encode(long[] triples, Spelling spelling) {
        return switch (this) {
            case BINARY -> {
                ByteBuffer body =
                        ByteBuffer.allocate(triples.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
                body.asLongBuffer().put(triples);
                yield body.array();
            }
            case CSV -> lines(triples, spelling, "", ",", ",", "\n");
            case NDJSON -> lines(triples, spelling, "{\"src\":\"", "\",\"dst\":\"", "\",\"time\":", "}\n");
        };
    }

    /** Returns such triples as a batch of the Java client: as integers, or else as CSV. */
    public Batch forClient(String key, long[] triples, Spelling spelling) {
        return this == BINARY ? Batch.ofIntegers(key, triples) : Batch.ofCsv(key, CSV.encode(triples, spelling));
    }

    /** Returns a CSV batch of links that all have one kind. {@code triples} has each link's src, dst and time. */
    public static Batch ofKind(String key, long[] triples, Spelling spelling, String kind) {
        return Batch.ofCsv(key, lines(triples, spelling, "", ",", ",", "," + kind + "\n"));
    }

    private static byte[] lines(
            long[] triples, Spelling spelling, String beforeSrc, String beforeDst, String beforeTime, String end) {
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < triples.length; i += 3) {
            text.append(beforeSrc).append(spelling.spell(triples[i]));
            text.append(beforeDst).append(spelling.spell(triples[i + 1]));
            text.append(beforeTime).append(triples[i + 2]).append(end);
        }
        return text.toString().getBytes(UTF_8);
    }
}
