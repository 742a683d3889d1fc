package dev.windlass.cli.remote.reads;

import dev.windlass.cli.remote.reads.FeatureTable.Answer;
import dev.windlass.client.PastLookup;
import dev.windlass.files.LookupFile.Entry;
import dev.windlass.text.Futures;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Some rows of a file whose ids are being looked up. They are asked for in the order of their times, so that each call concerns few
 * windows.
 */
final class LookupBlock {
    /** The account to ask about for a row without any id. Such a row still needs its window's number, which any lookup returns. */
    static final String ANY_ACCOUNT = "0";

    private final List<Entry> entries;
    private final int[] byTime;
    private final List<CompletableFuture<List<Answer>>> calls = new ArrayList<>();

    /** Starts the calls for the entries, with {@code callRows} rows in each. It does not wait for them. */
    LookupBlock(
            List<Entry> entries, int callRows, Function<List<PastLookup.Query>, CompletableFuture<List<Answer>>> call) {
        this.entries = entries;
        byTime = IntStream.range(0, entries.size()).toArray();
        LongArrays.radixSortIndirect(
                byTime, entries.stream().mapToLong(Entry::time).toArray(), /* stable= */ false);
        for (int from = 0; from < byTime.length; from += callRows) {
            calls.add(call.apply(Arrays.stream(byTime, from, Math.min(byTime.length, from + callRows))
                    .mapToObj(entries::get)
                    .flatMap(entry ->
                            askedFor(entry).stream().map(account -> new PastLookup.Query(account, entry.time())))
                    .toList()));
        }
    }

    List<Entry> entries() {
        return entries;
    }

    /**
     * Waits for the calls. Returns, for each entry, one answer for each of its accounts that is not empty, and at least one in any
     * case.
     */
    List<List<Answer>> awaitAnswers() {
        List<List<Answer>> answers = new ArrayList<>(Collections.nCopies(entries.size(), List.of()));
        int done = 0;
        for (CompletableFuture<List<Answer>> call : calls) {
            List<Answer> all = Futures.resultOf(call);
            for (int from = 0; from < all.size(); done++) {
                int to = from + askedFor(entries.get(byTime[done])).size();
                answers.set(byTime[done], all.subList(from, to));
                from = to;
            }
        }
        return answers;
    }

    private static List<String> askedFor(Entry entry) {
        List<String> present =
                entry.accounts().stream().filter(account -> !account.isEmpty()).toList();
        return present.isEmpty() ? List.of(ANY_ACCOUNT) : present;
    }
}
