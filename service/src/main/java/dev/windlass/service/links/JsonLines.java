package dev.windlass.service.links;

import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.LinkRows;
import dev.windlass.server.input.Batch;
import dev.windlass.text.JsonShape;
import dev.windlass.text.JsonShapes;
import dev.windlass.text.Times;
import java.util.List;

/**
 * Reads one link from each line of a body. Lines are read apart, so that a bad one spoils one link only. Those of a known shape skip the
 * parser, which gets all others and so words every refusal.
 */
final class JsonLines {
    private static final List<String> NAMES = List.of("src", "dst", "time", "kind");
    private static final int SRC = 0;
    private static final int DST = 1;
    private static final int TIME = 2;
    private static final int KIND = 3;

    /** Learning a shape costs as much as parsing a few lines. */
    private static final int MIN_LINES_LEFT = 8;

    private final JsonShapes shapes = new JsonShapes(NAMES);
    private final byte[] body;
    private final Batch batch;

    JsonLines(byte[] body, Batch batch) {
        this.body = body;
        this.batch = batch;
    }

    void readFrom(int start) {
        int position = start;
        while (position < body.length) {
            if (Character.isWhitespace(body[position])) {
                position++;
                continue;
            }
            JsonShapes.Match line = shapes.match(body, position);
            position = line != null && tryToAdd(line) ? line.end() : parse(position);
            batch.noteReadTo(position, body.length);
        }
    }

    /** Returns the line's end. */
    private int parse(int start) {
        int end = start;
        while (end < body.length && body[end] != '\n') {
            end++;
        }
        try {
            JsonLinks.addLine(body, start, end, batch);
            if ((body.length - end) / MIN_LINES_LEFT > end - start) {
                shapes.learn(body, start, end);
            }
        } catch (IllegalArgumentException e) {
            batch.addInvalid(e);
        }
        return end;
    }

    /** Shapes come from valid links, so only the kind can be absent. */
    private boolean tryToAdd(JsonShapes.Match line) {
        JsonShape values = line.values();
        int src = line.fieldOf(SRC);
        int dst = line.fieldOf(DST);
        int time = line.fieldOf(TIME);
        int kind = line.fieldOf(KIND);
        boolean hasKind = kind != JsonShapes.ABSENT && !values.isNull(kind);
        if (hasKind && !values.isString(kind)) {
            return false;
        }
        Rows rows = batch.rows();
        int row = rows.size();
        try {
            LinkRows.add(
                    rows,
                    body,
                    values.offset(src),
                    values.length(src),
                    values.offset(dst),
                    values.length(dst),
                    Times.parseMillis(body, values.offset(time), values.length(time)),
                    hasKind ? values.offset(kind) : 0,
                    hasKind ? values.length(kind) : 0);
        } catch (IllegalArgumentException _) {
            return false;
        }
        // Without quotes, only an integer is an id.
        if ((!values.isString(src) && LinkEnd.SRC.textLength(rows, row) > 0)
                || (!values.isString(dst) && LinkEnd.DST.textLength(rows, row) > 0)) {
            rows.truncate(row);
            return false;
        }
        if (values.isString(time) || values.names().size() > NAMES.size() - (kind == JsonShapes.ABSENT ? 1 : 0)) {
            batch.noteNotPlain();
        }
        return true;
    }
}
