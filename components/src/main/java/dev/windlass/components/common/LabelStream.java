package dev.windlass.components.common;

import dev.windlass.api.Rows;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.Labels;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.LongConsumer;

/**
 * Labels any number of rows in bounded memory, with few calls. A round costs a call to every node, however few rows it
 * has, so every round is full: rows that have reached their roots leave, and new ones take their places.
 */
public final class LabelStream implements Iterator<Labels> {
    /**
     * A round has about this many rows for each partition, so that the work on a call's rows outweighs the cost of the
     * call.
     */
    private static final int ROWS_PER_PARTITION = 256;

    /** The fewest rows in a round. This many still fit a core's cache. */
    private static final int MIN_ROWS = 1 << 15;

    private static final int MAX_ROWS = 1 << 19;

    /** A round's size is limited in bytes, at this many for each row. So a round with long text ids has fewer rows. */
    private static final int BYTES_PER_ROW = 16;

    private final Climber climber;
    private final Iterator<Rows> pages;
    private final Filter filter;
    private final long roundBytes;
    private Rows climbing = new Rows(1);

    /** Decides whether a row is part of the result, given a row of {@code labels} whose key is its label. */
    public interface Filter {
        boolean keeps(Rows rows, int row, Rows labels, int label);
    }

    /**
     * Creates a stream over {@code pages}. Each of their rows starts with an id and the address of any account in its
     * component.
     */
    LabelStream(Climber climber, Iterator<Rows> pages, Filter filter) {
        this(climber, pages, filter, roundRows(climber.window().partitions()));
    }

    LabelStream(Climber climber, Iterator<Rows> pages, Filter filter, int roundRows) {
        this.climber = climber;
        this.pages = pages;
        this.filter = filter;
        this.roundBytes = (long) BYTES_PER_ROW * roundRows;
    }

    static int roundRows(int partitions) {
        return Math.clamp((long) ROWS_PER_PARTITION * partitions, MIN_ROWS, MAX_ROWS);
    }

    static int roundRows(int partitions, int maxRows) {
        return Math.clamp(maxRows, MIN_ROWS, roundRows(partitions));
    }

    /** Returns how many streams may run at once, so that their rounds together have at most {@link #MAX_ROWS}. */
    static int fitting(int partitions) {
        return MAX_ROWS / roundRows(partitions);
    }

    @Override
    public boolean hasNext() {
        return pages.hasNext() || !climbing.isEmpty();
    }

    @Override
    public Labels next() {
        return next(_ -> {});
    }

    /** Returns the next page of labels, and passes the address of each row's root to {@code roots}. */
    Labels next(LongConsumer roots) {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        fill();
        AccountIds accounts = new AccountIds(climbing.size());
        AccountIds labels = new AccountIds(climbing.size());
        long[] sizes = new long[climbing.size()];
        climbing = climber.round(climbing, (rows, row, answers, answer) -> {
            if (filter.keeps(rows, row, answers, answer)) {
                sizes[accounts.size()] = answers.get(answer, Climber.SIZE);
                accounts.addFrom(rows, row, 0);
                labels.addFrom(answers, answer, 0);
                roots.accept(rows.get(row, Climber.ADDRESS));
            }
        });
        return new Labels(accounts, labels, Arrays.copyOf(sizes, accounts.size()));
    }

    private void fill() {
        while (pages.hasNext() && climbing.encodedBytes() < roundBytes) {
            Rows page = pages.next();
            if (climbing.isEmpty()) {
                climbing = new Rows(page.width());
            }
            for (int from = 0, to = 0; from < page.size(); from = ++to) {
                while (to < page.size() && page.get(to, Climber.ADDRESS) != LabelQueries.SKIPPED) {
                    to++;
                }
                climbing.addRange(page, from, to);
            }
        }
    }
}
