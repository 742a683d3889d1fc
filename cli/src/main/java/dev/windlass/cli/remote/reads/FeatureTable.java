package dev.windlass.cli.remote.reads;

import dev.windlass.cli.remote.CsvCommand;
import dev.windlass.client.PastLookup;
import dev.windlass.client.PastNear;
import dev.windlass.files.LookupFile.Entry;
import dev.windlass.files.export.TableWriter.Column;
import dev.windlass.files.export.TableWriter.ValueType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The columns that {@code lookup} prints. If a row has several accounts, or a search is asked for, each account gets its own
 * columns, whose names start with that of its input column.
 */
final class FeatureTable {
    /** What is known of one id. {@code near} is there only with {@code --hops}. */
    record Answer(PastLookup ring, @Nullable PastNear near) {
        /** Returns the HTTP status that tells why this id's window could not be read, or null if it could. */
        @Nullable
        Integer status() {
            return ring.status() != null || near == null ? ring.status() : near.status();
        }
    }

    private final List<String> accounts;
    private final List<String> tags;
    private final @Nullable Integer hops;
    private final int columnsOfAnAccount;

    /** {@code accounts} are the names of the input columns that hold accounts, as the user gave them. */
    FeatureTable(List<String> accounts, List<String> tags, @Nullable Integer hops) {
        this.accounts = accounts.isEmpty() ? List.of("account") : accounts;
        this.tags = tags;
        this.hops = hops;
        columnsOfAnAccount = columnsOf("").size();
    }

    boolean namesEachAccount() {
        return accounts.size() > 1 || hops != null;
    }

    List<Column> columns() {
        List<Column> columns = new ArrayList<>(List.of(new Column("line", ValueType.NUMBER)));
        if (!namesEachAccount()) {
            columns.add(new Column("account", ValueType.TEXT));
        }
        columns.add(new Column("time", ValueType.TIME));
        columns.add(new Column("window", ValueType.NUMBER));
        columns.add(new Column("as_of", ValueType.NUMBER));
        accounts.forEach(name -> columns.addAll(columnsOf(namesEachAccount() ? name + "." : "")));
        return columns;
    }

    private List<Column> columnsOf(String start) {
        List<Column> columns = new ArrayList<>();
        if (namesEachAccount()) {
            columns.add(new Column(start + "account", ValueType.TEXT));
        }
        columns.add(new Column(start + "label", ValueType.TEXT));
        columns.add(new Column(start + "size", ValueType.NUMBER));
        if (namesEachAccount()) {
            columns.add(new Column(start + "full", ValueType.TRUTH));
        }
        tags.forEach(tag -> columns.add(new Column(start + CsvCommand.BY_TAG + tag, ValueType.NUMBER)));
        if (hops != null) {
            columns.add(new Column(start + "reached", ValueType.NUMBER));
            columns.add(new Column(start + "complete", ValueType.TRUTH));
            for (String tag : tags) {
                for (int distance = 0; distance <= hops; distance++) {
                    columns.add(new Column(start + "near:" + tag + ":" + distance, ValueType.NUMBER));
                }
            }
        }
        return columns;
    }

    /**
     * Builds the output row for an input row. {@code answers} has one answer for each of its accounts that is not empty, in order,
     * and at least one in any case.
     */
    List<@Nullable Object> row(Entry entry, List<Answer> answers) {
        List<@Nullable Object> row = new ArrayList<>((1 + accounts.size()) * columnsOfAnAccount);
        row.add(entry.line());
        if (!namesEachAccount()) {
            row.add(entry.accounts().getFirst());
        }
        PastLookup first = answers.getFirst().ring();
        Collections.addAll(row, entry.time(), first.window(), first.asOf());
        int next = 0;
        for (String account : entry.accounts()) {
            if (account.isEmpty()) {
                row.addAll(Collections.nCopies(columnsOfAnAccount, null));
            } else {
                add(account, answers.get(next++), row);
            }
        }
        return row;
    }

    private void add(String account, Answer answer, List<@Nullable Object> row) {
        PastLookup ring = answer.ring();
        if (namesEachAccount()) {
            row.add(account);
        }
        row.add(ring.label());
        row.add(ring.size());
        if (namesEachAccount()) {
            row.add(ring.full());
        }
        tags.forEach(tag -> row.add(ring.tags().getOrDefault(tag, 0L)));
        if (hops != null) {
            PastNear near = Objects.requireNonNull(answer.near());
            Collections.addAll(row, (long) near.reached(), near.complete());
            for (String tag : tags) {
                List<Integer> counts = near.tags().get(tag);
                for (int distance = 0; distance <= hops; distance++) {
                    row.add(counts == null ? 0L : (long) counts.get(distance));
                }
            }
        }
    }
}
