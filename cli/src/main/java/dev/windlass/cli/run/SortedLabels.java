package dev.windlass.cli.run;

import dev.windlass.api.RowView;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.Labels;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** Puts labels in the order of the accounts, so that two results can be compared with diff. */
final class SortedLabels {
    private static final int PAGE_ROWS = 8_192;

    private SortedLabels() {}

    static Iterator<Labels> of(Iterator<Labels> source) {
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
        return IntStream.iterate(0, from -> from < places.size(), from -> from + PAGE_ROWS)
                .mapToObj(from -> gather(pages, places.subList(from, Math.min(places.size(), from + PAGE_ROWS))))
                .iterator();
    }

    private static Labels gather(List<Labels> pages, LongList places) {
        AccountIds accounts = new AccountIds(places.size());
        AccountIds labels = new AccountIds(places.size());
        places.forEach((long place) -> {
            Labels page = pages.get(pageOf(place));
            accounts.addFrom(page.accounts().rows(), (int) place, 0);
            labels.addFrom(page.labels().rows(), (int) place, 0);
        });
        return new Labels(accounts, labels, new long[0]);
    }

    private static int pageOf(long place) {
        return (int) (place >>> Integer.SIZE);
    }
}
