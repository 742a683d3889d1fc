package dev.windlass.files.export;

import dev.windlass.components.read.Labels;
import dev.windlass.text.CsvWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/** Writes pages of labels as CSV, under a header. */
public final class LabelsCsv {
    private LabelsCsv() {}

    /** Returns a page's {@code account,label} rows, in pieces. Pages can so be spelled out side by side. */
    public static List<byte[]> spell(Labels page) {
        List<byte[]> pieces = new ArrayList<>();
        CsvWriter csv = new CsvWriter(new OutputStream() {
            @Override
            public void write(int b) {
                pieces.add(new byte[] {(byte) b});
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
                pieces.add(Arrays.copyOfRange(bytes, offset, offset + length));
            }
        });
        writeRows(page, csv, /* withSizes= */ false);
        csv.flush();
        return pieces;
    }

    /** Writes pages that are {@linkplain #spell spelled out}. */
    public static void write(Iterator<List<byte[]>> pages, OutputStream out) throws IOException {
        CsvWriter header = new CsvWriter(out);
        header.row("account", "label");
        header.flush();
        while (pages.hasNext()) {
            for (byte[] piece : pages.next()) {
                out.write(piece);
            }
        }
    }

    /** Writes {@code account,label} rows. */
    public static void writePages(Iterator<Labels> pages, OutputStream out) {
        CsvWriter csv = new CsvWriter(out);
        csv.row("account", "label");
        pages.forEachRemaining(page -> writeRows(page, csv, /* withSizes= */ false));
        csv.flush();
    }

    /** Writes {@code old_label,label,size} rows. */
    public static void writeMerges(Iterator<Labels> pages, OutputStream out) {
        CsvWriter csv = new CsvWriter(out);
        csv.row("old_label", "label", "size");
        pages.forEachRemaining(page -> writeRows(page, csv, /* withSizes= */ true));
        csv.flush();
    }

    /** Writes {@code account,label} rows, in which an account of size 0 has an empty label. */
    public static void writeSplits(Iterator<Labels> pages, OutputStream out) {
        CsvWriter csv = new CsvWriter(out);
        csv.row("account", "label");
        pages.forEachRemaining(page -> {
            for (int i = 0; i < page.accounts().size(); i++) {
                csv.account(page.accounts().rows(), i);
                if (page.sizes()[i] == 0) {
                    csv.text(new byte[0], 0, 0);
                } else {
                    csv.account(page.labels().rows(), i);
                }
                csv.endRow();
            }
        });
        csv.flush();
    }

    private static void writeRows(Labels page, CsvWriter csv, boolean withSizes) {
        for (int i = 0; i < page.accounts().size(); i++) {
            csv.account(page.accounts().rows(), i);
            csv.account(page.labels().rows(), i);
            if (withSizes) {
                csv.number(page.sizes()[i]);
            }
            csv.endRow();
        }
    }
}
