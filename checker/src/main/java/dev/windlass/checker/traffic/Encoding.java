package dev.windlass.checker.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.checker.traffic.Links.Flaw;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.LinkedHashMap;
import org.apache.commons.csv.CSVFormat;
import tools.jackson.databind.json.JsonMapper;

/** The forms of a request's body. The text forms mix both spellings of a time, and JSON both spellings of an id. */
public enum Encoding {
    BINARY("application/octet-stream"),
    CSV("text/csv"),
    CSV_WITH_HEADER("text/csv"),
    NDJSON("application/x-ndjson");

    private final String contentType;

    Encoding(String contentType) {
        this.contentType = contentType;
    }

    public String contentType() {
        return contentType;
    }

    public byte[] encode(Links links) {
        return switch (this) {
            case BINARY -> binary(links);
            case CSV -> csv(links).getBytes(UTF_8);
            case CSV_WITH_HEADER -> ("src,dst,time,kind\n" + csv(links)).getBytes(UTF_8);
            case NDJSON -> jsonLines(links).getBytes(UTF_8);
        };
    }

    private static byte[] binary(Links links) {
        ByteBuffer body = ByteBuffer.allocate(links.size() * 3 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int i = 0; i < links.size(); i++) {
            body.putLong(Long.parseLong(Accounts.id(links.src()[i])));
            body.putLong(Long.parseLong(Accounts.id(links.dst()[i])));
            body.putLong(links.timeMs()[i]);
        }
        return body.array();
    }

    private static String csv(Links links) {
        var body = new StringBuilder();
        for (int i = 0; i < links.size(); i++) {
            body.append(CSVFormat.RFC4180.format(
                            Accounts.id(links.src()[i]), dst(links, i), time(links, i), links.kind()[i]))
                    .append('\n');
        }
        return body.toString();
    }

    private static String jsonLines(Links links) {
        var body = new StringBuilder();
        for (int i = 0; i < links.size(); i++) {
            String src = Accounts.id(links.src()[i]);
            var link = new LinkedHashMap<String, Object>();
            link.put("src", Accounts.isText(links.src()[i]) ? src : Long.valueOf(src));
            link.put("dst", dst(links, i));
            link.put("time", time(links, i));
            if (!links.kind()[i].isEmpty()) {
                link.put("kind", links.kind()[i]);
            }
            body.append(JsonMapper.shared().writeValueAsString(link)).append('\n');
        }
        return body.toString();
    }

    private static String dst(Links links, int i) {
        return switch (links.flaw()[i]) {
            case EMPTY_ID -> "";
            case LONG_ID -> "é".repeat(64) + "x";
            case NONE, BAD_TIME -> Accounts.id(links.dst()[i]);
        };
    }

    private static Object time(Links links, int i) {
        if (links.flaw()[i] == Flaw.BAD_TIME) {
            return "yesterday";
        }
        return i % 8 == 0 ? Instant.ofEpochMilli(links.timeMs()[i]).toString() : links.timeMs()[i];
    }
}
