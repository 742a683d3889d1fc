package dev.windlass.files.export;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.LinkRows;
import dev.windlass.text.CsvWriter;
import dev.windlass.text.Times;
import java.io.OutputStream;

/** Writes links as {@code src,dst,time,kind} under a header. */
public final class LinksCsv {
    private final CsvWriter csv;
    private final boolean padsTimes;

    /** For an export, which must give the same times when it is read as a file. */
    public static LinksCsv ofExport(OutputStream out) {
        return new LinksCsv(out, true);
    }

    /** For a request. A file's batches have these bytes, so they must never change. */
    public LinksCsv(OutputStream out) {
        this(out, false);
    }

    private LinksCsv(OutputStream out, boolean padsTimes) {
        this.padsTimes = padsTimes;
        csv = new CsvWriter(out);
        csv.row("src", "dst", "time", "kind");
    }

    public void write(Rows links) {
        for (int row = 0; row < links.size(); row++) {
            writeEnd(LinkEnd.SRC, links, row);
            writeEnd(LinkEnd.DST, links, row);
            writeTime(LinkRows.time(links, row));
            csv.text(links.bytes(), LinkRows.kindOffset(links, row), LinkRows.kindLength(links, row));
            csv.endRow();
        }
    }

    public void flush() {
        csv.flush();
    }

    private void writeTime(long millis) {
        if (padsTimes && Times.needsPadding(millis)) {
            byte[] digits = Times.spell(millis).getBytes(US_ASCII);
            csv.text(digits, 0, digits.length);
        } else {
            csv.number(millis);
        }
    }

    private void writeEnd(LinkEnd end, Rows links, int row) {
        csv.account(end.key(links, row), links.bytes(), end.textOffset(links, row), end.textLength(links, row));
    }
}
