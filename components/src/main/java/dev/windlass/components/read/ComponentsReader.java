package dev.windlass.components.read;

import dev.windlass.components.link.AccountIds;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the components of one published window. Calls block, and pass on whatever the window throws. */
public interface ComponentsReader {
    /** Returns the number of accounts that links have named up to this window. */
    long accounts();

    long components();

    /** Returns how many of the window's input records are links, given the number of all its {@code records}. */
    long links(long records);

    /** Returns the label and size for each account, in the order asked. */
    Labels lookup(AccountIds accounts);

    /** Like {@link #lookup}, with the counts of tags. */
    TaggedLabels lookupWithTags(AccountIds accounts);

    /**
     * Like {@link #lookupWithTags}, with each account read in a window of its own, which is this one or an earlier one. All share their rounds of
     * questions. It is fastest if the windows are in order, and fails if one is no longer kept.
     */
    TaggedLabels lookupEach(AccountIds accounts, long[] windows);

    /** Like {@link #lookupWithTags}, for a few accounts. It does not block, and actions that depend on the future must not block either. */
    CompletableFuture<TaggedLabels> lookupAsync(AccountIds accounts);

    /**
     * Like {@link #lookupAsync}, for up to 16,384 accounts, and without an object for each. The answer keeps the network messages
     * that it came in, so do not store it.
     */
    CompletableFuture<LabelBatch> lookupBatch(AccountIds accounts);

    /**
     * Returns one of {@code parts} disjoint shares of all accounts, numbered from 0, in any order. Each page is fetched
     * when it is asked for, holds a few megabytes, and may be empty.
     */
    Iterator<Labels> labels(int part, int parts);

    /** Returns one of {@code parts} disjoint shares of all accounts, for reading on several threads. */
    default Export export(int part, int parts) {
        return export(part, parts, Integer.MAX_VALUE);
    }

    /** Like {@link #export(int, int)}, but each stream works on at most {@code maxRowsPerStream} rows at a time. */
    Export export(int part, int parts, int maxRowsPerStream);

    /** One share of an export: its streams of pages, and about how many rows all of them together work on at a time. */
    record Export(List<Pages> streams, int rowsAtOnce) {}

    /** Pages of labels. */
    interface Pages extends Iterator<Labels> {
        /** Like {@link #next}, with the counts of tags, which take a further round of questions. */
        TaggedLabels nextWithTags();
    }
}
