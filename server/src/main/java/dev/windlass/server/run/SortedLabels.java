package dev.windlass.server.run;

import dev.windlass.api.RowView;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.read.Labels;
import dev.windlass.server.text.CsvWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Writes {@code account,label} rows in the order of the accounts, so that two results can be compared with diff. */
final class SortedLabels {
    private SortedLabels() {}

    static void write(Iterator<Labels> source, OutputStream out) {
        List<Labels> pages = new ArrayList<>();
        source.forEachRemaining(pages::add);
        RowView[] accounts = pages.stream().map(page -> page.accounts().rows()).toArray(RowView[]::new);
        // A place is a page's number in the high half, and a row's in the low half.
        LongArrayList places = new LongArrayList();
        for (int page = 0; page < accounts.length; page++) {
            for (int row = 0; row < accounts[page].size(); row++) {
                places.add((long) page << Integer.SIZE | row);
            }
        }
        LongArrays.parallelQuickSort(
                places.elements(),
                0,
                places.size(),
                (left, right) -> AccountId.compare(
                        accounts[pageOf(left)], (int) left, 0, accounts[pageOf(right)], (int) right, 0));
        CsvWriter csv = new CsvWriter(out);
        csv.row("account", "label");
        places.forEach((long place) -> {
            Labels page = pages.get(pageOf(place));
            csv.account(page.accounts(), (int) place);
            csv.account(page.labels(), (int) place);
            csv.endRow();
        });
        csv.flush();
    }

    private static int pageOf(long place) {
        return (int) (place >>> Integer.SIZE);
    }
}
