package dev.windlass.server.files;

import static java.util.stream.Collectors.joining;

import dev.windlass.server.CommandFailure;
import dev.windlass.server.text.Excerpts;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Which column holds what: by the user's options first, then by the header's names, then by the values. */
final class Columns {
    static final int NONE = -1;

    private static final int THIRD = 2;
    private static final int FOURTH = 3;

    private final List<String> names;
    private final Sample body;
    private final int available;
    private final Map<Role, Integer> chosen = new EnumMap<>(Role.class);

    Columns(List<String> names, Sample body, FileOptions options, LinkFile.Needs needs) {
        this.names = names;
        this.body = body;
        available = names.isEmpty()
                ? body.rows().stream().mapToInt(Sample.Line::width).max().orElse(0)
                : names.size();
        takeGiven(Role.SRC, options.src);
        takeGiven(Role.DST, options.dst);
        takeGiven(Role.TIME, options.time);
        takeGiven(Role.KIND, options.kind);
        if (!needs.weight()) {
            chosen.put(Role.WEIGHT, NONE);
        }
        for (Role role : Role.values()) {
            takeOnly(role, role.columnsIn(names));
        }
        takeOnly(Role.TIME, free(column -> body.mostly(column, Dates::looksLikeDate)));
        findAccounts();
        findTime(needs);
        if (names.isEmpty()) {
            takeOnly(Role.WEIGHT, free(column -> column == THIRD));
            takeOnly(Role.KIND, free(column -> column == FOURTH && of(Role.TIME) == THIRD && isText(column)));
        }
    }

    /** Returns a role's column, counted from 0, or {@link #NONE}. */
    int of(Role role) {
        return chosen.getOrDefault(role, NONE);
    }

    /** Returns the name of a role's column, which is empty if it has none. */
    String nameOf(Role role) {
        return of(role) == NONE || names.isEmpty() ? "" : names.get(of(role));
    }

    /** Returns the most values that a row may have. With more, a separator inside a value has shifted the rest. */
    int width() {
        int used = chosen.values().stream().mapToInt(column -> column + 1).max().orElse(0);
        return Math.max(Math.max(used, names.size()), body.usualWidth());
    }

    String describe(Role role) {
        return role.word() + " in " + describe(of(role));
    }

    private String describe(int column) {
        return names.isEmpty() ? "column " + (column + 1) : Excerpts.quote(names.get(column));
    }

    private void takeGiven(Role role, @Nullable String given) {
        if (given == null) {
            return;
        }
        if (given.equals(FileOptions.NO_COLUMN) && role != Role.SRC && role != Role.DST) {
            chosen.put(role, NONE);
            return;
        }
        int column;
        if (given.matches("[0-9]{1,9}")) {
            column = Integer.parseInt(given) - 1;
        } else {
            List<Integer> alike = Role.columnsNamed(given, names);
            column = alike.size() == 1 ? alike.getFirst() : names.indexOf(given);
        }
        if (column < 0 || column >= available) {
            throw new CommandFailure(
                    "--%s %s is not a column. %s".formatted(role.word(), Excerpts.quote(given), offer()));
        }
        if (chosen.containsValue(column)) {
            throw new CommandFailure(
                    "--%s names %s, and so does another option".formatted(role.word(), describe(column)));
        }
        chosen.put(role, column);
    }

    /** Gives a role that has no column yet the one candidate, and refuses to choose among several. */
    private void takeOnly(Role role, List<Integer> candidates) {
        List<Integer> left = free(candidates::contains);
        if (chosen.containsKey(role) || left.isEmpty()) {
            return;
        }
        if (left.size() > 1 && role != Role.WEIGHT) {
            throw new CommandFailure("the %1$s could be in %2$s. Choose one with --%1$s"
                    .formatted(role.word(), left.stream().map(this::describe).collect(joining(" or "))));
        }
        chosen.put(role, left.getFirst());
    }

    private void findAccounts() {
        List<Role> missing = List.of(Role.SRC, Role.DST).stream()
                .filter(role -> of(role) == NONE)
                .toList();
        List<Integer> candidates = free(Role.accountColumnsIn(names)::contains);
        if (candidates.size() != missing.size()) {
            // A column named for another role, such as a weight that is not wanted, holds no accounts.
            candidates = free(column -> names.isEmpty() || !hasRoleName(column));
        }
        if (candidates.size() < missing.size()
                || (!names.isEmpty() && !missing.isEmpty() && candidates.size() > missing.size())) {
            throw new CommandFailure(
                    "cannot tell which two columns hold the accounts. Name them with --src and --dst. " + offer());
        }
        for (int i = 0; i < missing.size(); i++) {
            chosen.put(missing.get(i), candidates.get(i));
        }
    }

    private boolean hasRoleName(int column) {
        return List.of(Role.TIME, Role.KIND, Role.WEIGHT).stream()
                .anyMatch(role -> role.columnsIn(names).contains(column));
    }

    private void findTime(LinkFile.Needs needs) {
        if (!names.isEmpty()) {
            // Under an unknown name, a large number is as likely a card or an amount as a time.
            return;
        }
        List<Integer> large = free(column -> body.mostly(column, TimeScale::looksLikeEpoch));
        if (needs.time() || large.size() == 1) {
            takeOnly(Role.TIME, large);
        }
        if (needs.time() && !needs.weight()) {
            takeOnly(Role.TIME, free(column -> column < body.usualWidth() && body.mostly(column, Sample::isNumber)));
        }
    }

    private boolean isText(int column) {
        return !body.values(column).isEmpty() && !body.mostly(column, Sample::isNumber);
    }

    private List<Integer> free(IntPredicate test) {
        return IntStream.range(0, available)
                .filter(column -> !chosen.containsValue(column))
                .filter(test)
                .boxed()
                .toList();
    }

    /** Tells the user what there is to choose from. */
    String offer() {
        if (names.isEmpty()) {
            return "The file has no header, and %s has %d %s"
                    .formatted(
                            body.rows().getFirst().describe(),
                            body.rows().getFirst().width(),
                            body.rows().getFirst().width() == 1 ? "column" : "columns");
        }
        return "The columns are "
                + names.stream().limit(30).map(Excerpts::quote).collect(joining(", "));
    }
}
