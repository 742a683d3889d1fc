package dev.windlass.files;

import dev.windlass.text.CommandFailure;
import dev.windlass.text.Deletions;
import dev.windlass.text.Deletions.Mark;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Refuses the rows that any of a file's columns marks as {@linkplain Deletions deletions}. */
final class DeletedRows {
    /** How a column is read if its first rows have no numbers but 0 and 1. Later rows may prove that wrong. */
    private static final List<Mark> WORDS_OR_FLAGS = List.of(Mark.OPERATION, Mark.FLAG);

    private static final Set<String> FLAG_NUMBERS = Set.of("0", "1", "0.0", "1.0");

    private final Map<Integer, List<Mark>> marks = new TreeMap<>();
    private final Columns columns;
    private final boolean ignoresMarks;

    /** @param own the names of a job's columns, whose meaning is for the job to decide */
    DeletedRows(Layout layout, Columns columns, List<String> own) {
        this.columns = columns;
        ignoresMarks = FileOptions.NO_COLUMN.equals(layout.options().op);
        for (int column : ignoresMarks ? List.<Integer>of() : columns.named()) {
            Mark mark = Deletions.markOf(columns.nameOf(column));
            if (mark != null && !own.contains(columns.nameOf(column))) {
                // A nested column of a common name, such as event, is most likely about something else.
                if (mark != Mark.WORD && layout.nested().contains(column)) {
                    throw new CommandFailure(
                            columns.describe(column)
                                    + " is nested, so the deletions that it marks cannot be read. Give it one plain value in each row, or add --op none");
                }
                marks.put(column, List.of(mark));
            }
        }
        int operation = columns.of(Role.OP);
        if (operation != Columns.NONE) {
            Mark named = Objects.requireNonNullElse(Deletions.markOf(columns.nameOf(operation)), Mark.WORD);
            marks.put(operation, named == Mark.WORD ? marksByValues(layout.body(), operation) : List.of(named));
        }
    }

    /**
     * Decides from its values how a column marks deletions, if its name does not tell. A 1 is a deletion beside 0, but an insertion
     * beside -1. A dash is a deletion beside a plus, and otherwise no value.
     */
    private List<Mark> marksByValues(Sample body, int column) {
        if (body.rows().stream().anyMatch(row -> row.cell(column).strip().equals("+"))) {
            return List.of(Mark.OPERATION);
        }
        List<String> numbers =
                body.values(column).stream().filter(Sample::isNumber).toList();
        if (numbers.contains("-1")) {
            return List.of(Mark.COUNT);
        }
        numbers.forEach(number -> requireWordOrFlag(column, number));
        boolean mayHoldTimes = body.values(column).isEmpty() || columns.holdsDates(column);
        return mayHoldTimes ? List.of(Mark.OPERATION, Mark.FLAG, Mark.TIME) : WORDS_OR_FLAGS;
    }

    /** For a column whose first rows had no plus. One that comes later shows that the dashes were deletions. */
    private boolean isDash(int column, String value) {
        if (value.equals("+")) {
            throw new CommandFailure("cannot tell whether - in " + columns.describe(column)
                    + " marks a deletion, since its first rows have no +. If it does, name the column op");
        }
        return value.equals("-");
    }

    private void requireWordOrFlag(int column, String value) {
        if (!FLAG_NUMBERS.contains(value) && Sample.isNumber(value)) {
            throw new CommandFailure("cannot tell which numbers in " + columns.describe(column)
                    + " mark a deletion. Give the column its usual name, such as deleted_at or __$operation,"
                    + " or mz_diff for 1 and -1");
        }
    }

    /** Tells whether rows without a header could be marked as deleted, if they belong under one. */
    static boolean mayBeMarked(Sample body, List<String> header) {
        return IntStream.range(0, header.size()).anyMatch(column -> switch (Deletions.markOf(header.get(column))) {
            case null -> false;
            // Such a column usually holds kinds.
            case WORD ->
                body.values(column).stream()
                        .anyMatch(value -> Mark.WORD.refusalOf("", value).isPresent());
            default -> true;
        });
    }

    Set<Integer> columns() {
        return marks.keySet();
    }

    void refuse(Row row) {
        if (row.deletion != null && !ignoresMarks) {
            throw refusal(row.deletion);
        }
        marks.forEach((column, ways) -> {
            if (row.length(column) > 0
                    && !(ways.size() > 1 && isDash(column, row.text(column).strip()))) {
                if (ways.equals(WORDS_OR_FLAGS)) {
                    requireWordOrFlag(column, row.text(column).strip());
                }
                String name = columns.nameOf(column);
                for (Mark mark : ways) {
                    Optional<String> cause = mark.refusalOf(name.isEmpty() ? Role.OP.word() : name, row.text(column));
                    if (cause.isPresent()) {
                        throw refusal(cause.orElseThrow());
                    }
                }
            }
        });
    }

    private static IllegalArgumentException refusal(String cause) {
        return new IllegalArgumentException(cause + ". If it means something else, add --op none");
    }
}
