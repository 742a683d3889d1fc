package dev.windlass.files;

import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Stops the command at a row of a file of tags that says that its account is not to have the tag. Any thread may use it. */
final class ClearedAccounts {
    private static final String FRAUD = "fraud|fraudulent|fraudster|chargeback|bad|suspicious|illicit|laundering|sar";
    private static final String RULING =
            "label|flag|flagged|tag|tagged|class|target|y|confirmed|verdict|decision|outcome|result|status|truth";

    private static final Pattern CLEARED = Pattern.compile(
            "(?i)cleared|clean|legit|legitimate|genuine|good|benign|licit|negative|dismissed|false[-_ ]?(positive|alarm)|(no|non|not)[-_ ].*|(no|non|not)fraud");

    private final Columns columns;
    private final Set<Integer> verdicts;

    ClearedAccounts(String tag, Layout layout, Columns columns) {
        this.columns = columns;
        Pattern name = Pattern.compile("(is|was|has|final|manual|review|true|ground)?(%s|%s|%s)+"
                .formatted(Pattern.quote(Role.plain(tag)), FRAUD, RULING));
        boolean ignoresMarks = FileOptions.NO_COLUMN.equals(layout.options().op);
        verdicts =
                columns
                        .freeWithFolders(column -> !ignoresMarks
                                && name.matcher(Role.plain(columns.nameOf(column)))
                                        .matches())
                        .stream()
                        .collect(Collectors.toSet());
    }

    Set<Integer> columns() {
        return verdicts;
    }

    void check(Row row) {
        for (int column : verdicts) {
            String value = row.text(column).strip();
            if (Boolean.FALSE.equals(Comparisons.truthIn(value))
                    || CLEARED.matcher(value).matches()) {
                throw new CommandFailure(
                        "line %d has %s in %s, which may say that its account is not to have the tag. Leave such rows out of the file, or add --op none if all are to have it"
                                .formatted(row.line(), Excerpts.quote(value), columns.describe(column)));
            }
        }
    }
}
