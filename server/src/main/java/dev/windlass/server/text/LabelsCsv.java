package dev.windlass.server.text;

import dev.windlass.components.read.Labels;
import java.io.OutputStream;
import java.util.Iterator;

/** Writes pages of labels as CSV, under a header. */
public final class LabelsCsv {
    private LabelsCsv() {}

    /** Writes {@code account,label} rows. */
    public static void write(Iterator<Labels> pages, OutputStream out) {
        CsvWriter csv = new CsvWriter(out);
        csv.row("account", "label");
        writeRows(pages, csv, /* withSizes= */ false);
    }

    /** Writes {@code old_label,label,size} rows. */
    public static void writeMerges(Iterator<Labels> pages, OutputStream out) {
        CsvWriter csv = new CsvWriter(out);
        csv.row("old_label", "label", "size");
        writeRows(pages, csv, /* withSizes= */ true);
    }

    private static void writeRows(Iterator<Labels> pages, CsvWriter csv, boolean withSizes) {
        pages.forEachRemaining(page -> {
            for (int i = 0; i < page.accounts().size(); i++) {
                csv.account(page.accounts(), i);
                csv.account(page.labels(), i);
                if (withSizes) {
                    csv.number(page.sizes()[i]);
                }
                csv.endRow();
            }
        });
        csv.flush();
    }
}
