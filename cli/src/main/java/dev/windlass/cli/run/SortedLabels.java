package dev.windlass.cli.run;

import dev.windlass.api.RowView;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.Labels;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** Puts labels in the order of the accounts, so that two results can be compared with diff. */
final class SortedLabels {
    private static final int PAGE_ROWS = 8_192;

    /**
     * Texts are sorted by this many of their bytes at a time, packed into a long key. The key's last byte tells how
     * many bytes the text has left, capped at one more than this.
     */
    private static final int BYTES_PER_KEY = Long.BYTES - 1;

    private final RowView[] accounts;

    /** Where each row is: its page's number in the high half of a long, and its row's number in the low half. */
    private final long[] places;

    /**
     * The sort key of each row in {@code places}. Comparing the ids themselves would miss the CPU's caches at every
     * step.
     */
    private final long[] keys;

    private SortedLabels(List<Labels> pages) {
        accounts = pages.stream().map(page -> page.accounts().rows()).toArray(RowView[]::new);
        places = new long
                [Math.toIntExact(
                        Arrays.stream(accounts).mapToLong(RowView::size).sum())];
        keys = new long[places.length];
    }

    static Iterator<Labels> of(Iterator<Labels> source) {
        List<Labels> pages = new ArrayList<>();
        source.forEachRemaining(pages::add);
        LongList places = new SortedLabels(pages).sort();
        return IntStream.iterate(0, from -> from < places.size(), from -> from + PAGE_ROWS)
                .mapToObj(from -> gather(pages, places.subList(from, Math.min(places.size(), from + PAGE_ROWS))))
                .iterator();
    }

    /** Returns the places in the order of {@link AccountId}, which has the integers first. */
    private LongList sort() {
        int integers = 0;
        int firstText = places.length;
        for (int page = 0; page < accounts.length; page++) {
            for (int row = 0; row < accounts[page].size(); row++) {
                int index = accounts[page].bytesLength(row) == 0 ? integers++ : --firstText;
                places[index] = (long) page << Integer.SIZE | row;
                keys[index] = accounts[page].get(row, 0);
            }
        }
        LongArrays.parallelRadixSort(keys, places, 0, integers);
        sortTexts(firstText, places.length, 0);
        return LongArrayList.wrap(places);
    }

    /** Sorts a range of texts that share their first bytes. */
    private void sortTexts(int from, int to, int sharedBytes) {
        boolean differ = false;
        for (int index = from; index < to; index++) {
            keys[index] = keyOf(accounts[pageOf(places[index])], (int) places[index], sharedBytes);
            differ |= keys[index] != keys[from];
        }
        if (differ) {
            LongArrays.parallelRadixSort(keys, places, from, to);
        }
        for (int start = from, end = from; start < to; start = end) {
            while (end < to && keys[end] == keys[start]) {
                end++;
            }
            if (end - start > 1 && (byte) keys[start] > BYTES_PER_KEY) {
                sortTexts(start, end, sharedBytes + BYTES_PER_KEY);
            }
        }
    }

    private static long keyOf(RowView ids, int row, int sharedBytes) {
        int start = ids.bytesOffset(row) + sharedBytes;
        int left = ids.bytesLength(row) - sharedBytes;
        long key = 0;
        for (int at = 0; at < BYTES_PER_KEY; at++) {
            key = key << Byte.SIZE | (at < left ? Byte.toUnsignedInt(ids.bytes()[start + at]) : 0);
        }
        // Flip the sign bit, so that the signed sort orders the bytes as unsigned.
        return (key << Byte.SIZE | Math.min(left, BYTES_PER_KEY + 1)) ^ Long.MIN_VALUE;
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
