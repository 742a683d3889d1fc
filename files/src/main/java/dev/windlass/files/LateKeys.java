package dev.windlass.files;

import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A key of JSON lines may first appear after the rows from which the columns were chosen. It must not be dropped in silence. For any thread. */
final class LateKeys {
    private final Columns columns;

    /** The roles that such a key might have got. */
    private final Set<Role> open = EnumSet.noneOf(Role.class);

    /** The roles whose option names a key that no row has had yet. */
    private final Set<Role> awaited = ConcurrentHashMap.newKeySet();

    LateKeys(Layout layout, Columns columns) {
        this.columns = columns;
        for (Role role : EnumSet.of(Role.KIND, Role.WEIGHT, Role.TIME)) {
            int column = columns.of(role);
            boolean isInSample = column != Columns.NONE
                    && (layout.names().isEmpty()
                            || layout.separator() != null
                            || layout.body().rows().stream().anyMatch(row -> column < row.length()));
            boolean isSettled =
                    isInSample && (role == Role.TIME || columns.nameOf(role).equalsIgnoreCase(role.word()));
            if (columns.isGiven(role) && column != Columns.NONE && !isInSample) {
                awaited.add(role);
            } else if (!columns.isGiven(role) && !isSettled && columns.changesResult(role)) {
                open.add(role);
            }
        }
    }

    void check(Row row) {
        if (!awaited.isEmpty()) {
            awaited.removeIf(role -> row.length(columns.of(role)) > 0);
        }
        for (String key : row.lateKeys) {
            open.stream().filter(role -> role.isCalled(key)).findFirst().ifPresent(role -> {
                String remedy =
                        role == Role.TIME ? "Put such a row first" : "Add " + role.option() + " " + Excerpts.quote(key);
                throw new CommandFailure(
                        "line %d has the key %s, which the first rows lack. %s if it holds the %s, or else add %s none"
                                .formatted(row.line(), Excerpts.quote(key), remedy, role.word(), role.option()));
            });
        }
    }

    void checkAtEnd() {
        awaited.stream().findFirst().ifPresent(role -> {
            throw columns.failure(
                    role.option() + " " + columns.describe(columns.of(role)) + " is not a column of any row");
        });
    }
}
