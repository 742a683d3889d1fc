package dev.windlass.cli.remote;

import dev.windlass.client.PastLookup;
import dev.windlass.files.LookupFile.Entry;
import dev.windlass.files.export.TableWriter.Column;
import dev.windlass.files.export.TableWriter.ValueType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The columns that {@code lookup} prints. With several accounts in a row, each has its own, whose names start with that of its column.
 *
 * @param accounts the columns of accounts, as the user has named them
 */
record FeatureTable(List<String> accounts, List<String> tags) {
    /** The account, its label, its size and whether it is full. */
    private static final int BEFORE_TAGS = 4;

    private boolean hasSeveral() {
        return accounts.size() > 1;
    }

    List<Column> columns() {
        List<Column> columns = new ArrayList<>(List.of(new Column("line", ValueType.NUMBER)));
        if (!hasSeveral()) {
            columns.add(new Column("account", ValueType.TEXT));
        }
        columns.add(new Column("time", ValueType.TIME));
        columns.add(new Column("window", ValueType.NUMBER));
        columns.add(new Column("as_of", ValueType.NUMBER));
        for (String start :
                hasSeveral() ? accounts.stream().map(name -> name + ".").toList() : List.of("")) {
            if (hasSeveral()) {
                columns.add(new Column(start + "account", ValueType.TEXT));
            }
            columns.add(new Column(start + "label", ValueType.TEXT));
            columns.add(new Column(start + "size", ValueType.NUMBER));
            if (hasSeveral()) {
                columns.add(new Column(start + "full", ValueType.TRUTH));
            }
            tags.forEach(tag -> columns.add(new Column(start + ReadCommands.BY_TAG + tag, ValueType.NUMBER)));
        }
        return columns;
    }

    /** Takes the answers for those of the entry's accounts that are not empty, in their order, and at least one. */
    List<@Nullable Object> row(Entry entry, List<PastLookup> answers) {
        List<@Nullable Object> row = new ArrayList<>();
        row.add(entry.line());
        if (!hasSeveral()) {
            row.add(entry.accounts().getFirst());
        }
        Collections.addAll(
                row,
                entry.time(),
                answers.getFirst().window(),
                answers.getFirst().asOf());
        int next = 0;
        for (String account : entry.accounts()) {
            if (account.isEmpty()) {
                row.addAll(Collections.nCopies(BEFORE_TAGS + tags.size(), null));
            } else {
                add(account, answers.get(next++), row);
            }
        }
        return row;
    }

    private void add(String account, PastLookup answer, List<@Nullable Object> row) {
        if (hasSeveral()) {
            row.add(account);
        }
        row.add(answer.label());
        row.add(answer.size());
        if (hasSeveral()) {
            row.add(answer.full());
        }
        tags.forEach(tag -> row.add(answer.tags().getOrDefault(tag, 0L)));
    }
}
