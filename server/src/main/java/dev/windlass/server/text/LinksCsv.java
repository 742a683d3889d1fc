package dev.windlass.server.text;

import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.LinkRows;
import java.io.OutputStream;

/** Writes links as {@code src,dst,time,kind} under a header. A file's batches have these bytes, so they must never change. */
public final class LinksCsv {
    private final CsvWriter csv;

    public LinksCsv(OutputStream out) {
        csv = new CsvWriter(out);
        csv.row("src", "dst", "time", "kind");
    }

    public void write(Rows links) {
        for (int row = 0; row < links.size(); row++) {
            writeEnd(LinkEnd.SRC, links, row);
            writeEnd(LinkEnd.DST, links, row);
            csv.number(LinkRows.time(links, row));
            csv.text(links.bytes(), LinkRows.kindOffset(links, row), LinkRows.kindLength(links, row));
            csv.endRow();
        }
    }

    public void flush() {
        csv.flush();
    }

    private void writeEnd(LinkEnd end, Rows links, int row) {
        csv.account(end.key(links, row), links.bytes(), end.textOffset(links, row), end.textLength(links, row));
    }
}
