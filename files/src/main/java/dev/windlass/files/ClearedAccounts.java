package dev.windlass.files;

import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Stops the command at a row of a file of tags that says that its account is not to have the tag. Any thread may use it. */
final class ClearedAccounts {
    private static final String FRAUD = "fraud|fraudulent|chargeback|suspicious|illicit|laundering";
    private static final String RULING = "label|flag|flagged|confirmed|verdict|decision|outcome|result|status|truth";

    /** Matches the end of a name such as fraud_count, under which a 0 is no verdict. */
    private static final Pattern MEASURE = Pattern.compile(".*(count|amount|loss|score|rate|days|id)s?");

    private static final Pattern CLEARED = Pattern.compile(
            "(?i)cleared|clean|legit|legitimate|genuine|good|benign|licit|normal|safe|negative|dismissed"
                    + "|false[-_ ]?(positive|alarm)|(no|non|not|un)[-_ ]?(a )?(confirmed|" + FRAUD + ")");

    private final String tag;
    private final Columns columns;
    private final Set<Integer> verdicts;

    ClearedAccounts(String tag, Layout layout, Columns columns) {
        this.columns = columns;
        this.tag = Role.plain(tag);
        Pattern name = Pattern.compile("(is|was|has)?(%s|bad|sar|tag|tagged|class|target|y)|.*(%s).*|.*(%s)"
                .formatted(Pattern.quote(this.tag), FRAUD, RULING));
        boolean ignoresMarks = FileOptions.NO_COLUMN.equals(layout.options().op);
        Predicate<String> isOfAVerdict =
                name.asMatchPredicate().and(MEASURE.asMatchPredicate().negate());
        verdicts = Set.copyOf(columns.freeWithFolders(
                column -> !ignoresMarks && isOfAVerdict.test(Role.plain(columns.nameOf(column)))));
    }

    Set<Integer> columns() {
        return verdicts;
    }

    private boolean saysNo(String value) {
        String plain = Role.plain(value);
        return !plain.equals(tag)
                && (Boolean.FALSE.equals(Comparisons.truthIn(value))
                        || CLEARED.matcher(value).matches()
                        || Set.of("no" + tag, "non" + tag, "not" + tag).contains(plain));
    }

    void check(Row row) {
        for (int column : verdicts) {
            String value = row.text(column).strip();
            if (saysNo(value)) {
                throw new CommandFailure(
                        "line %d has %s in %s, which may say that its account is not to have the tag. Leave such rows out of the file, or add --op none if all are to have it"
                                .formatted(row.line(), Excerpts.quote(value), columns.describe(column)));
            }
        }
    }
}
