package dev.windlass.server.files;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.windlass.server.CommandFailure;
import dev.windlass.server.files.LinkFile.Timing;
import dev.windlass.server.files.Sample.Line;
import dev.windlass.server.text.Excerpts;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which column holds what: by the user's options first, then by the header's names, then by the values. */
final class Columns {
    static final int NONE = -1;

    private static final int THIRD = 2;
    private static final int FOURTH = 3;

    private final List<String> names;
    private final Sample body;
    private final FileOptions options;
    private final Timing timing;
    private final int available;
    private final Map<Role, Integer> chosen = new EnumMap<>(Role.class);

    private Columns(Layout layout, Timing timing) {
        this.timing = timing;
        names = layout.names();
        body = layout.body();
        options = layout.options();
        available = names.isEmpty()
                ? body.rows().stream().mapToInt(Line::width).max().orElse(0)
                : names.size();
        takeGiven(Role.TIME, options.time);
    }

    /** Finds only the time, for a job whose other columns go by their own names. */
    static Columns ofTime(Layout layout) {
        Columns columns = new Columns(layout, Timing.OPTIONAL);
        columns.takeOnly(Role.TIME, Role.columnsNamed(Role.TIME.word(), layout.names()));
        columns.requireTime();
        return columns;
    }

    /** Finds the columns of links. */
    Columns(Layout layout, Timing timing, boolean weighted) {
        this(layout, timing);
        takeGiven(Role.SRC, options.src);
        takeGiven(Role.DST, options.dst);
        takeGiven(Role.KIND, options.kind);
        takeGiven(Role.WEIGHT, weighted ? options.weight : FileOptions.NO_COLUMN);
        if (options.time == null) {
            free(this::holdsTimesOfDay).stream().findFirst().ifPresent(column -> chosen.put(Role.TIME_OF_DAY, column));
        }
        Stream.of(Role.values()).forEach(role -> takeOnly(role, role.columnsIn(names)));
        takeOnly(Role.TIME, free(this::holdsDates));
        boolean needsTime = timing == Timing.REQUIRED || options.timeScale != null;
        if (names.isEmpty() && needsTime && free(this::holdsNumbers).size() == 1) {
            takeOnly(Role.TIME, free(this::holdsNumbers));
        }
        findAccounts();
        if (names.isEmpty()) {
            // Under an unknown name, by contrast, a large number is as likely a card or an amount as a time.
            takeOnly(Role.TIME, free(this::holdsUnixTimes));
            boolean thirdIsTime = options.timeScale != null && of(Role.TIME) == NONE && available == THIRD + 1;
            takeOnly(Role.WEIGHT, free(column -> column == THIRD && !thirdIsTime));
            if (needsTime || timing == Timing.EXPECTED) {
                takeOnly(Role.TIME, free(column -> column < body.usualWidth() && holdsNumbers(column)));
            }
            takeOnly(Role.KIND, free(column -> column == FOURTH && of(Role.TIME) == THIRD && !holdsNumbers(column)));
        }
        if (!chosen.containsKey(Role.WEIGHT) && !free(this::holdsNumbers).isEmpty()) {
            throw failure("cannot tell which column holds the weights. Name it with --weight, or add --weight none");
        }
        requireTime();
    }

    /** An option about times must not be ignored, nor a time of day that lacks its date. */
    private void requireTime() {
        boolean meant = options.time == null && (options.timeScale != null || options.dateOrder != null);
        boolean lacksDate = of(Role.TIME_OF_DAY) != NONE && timing.isForAJob();
        if (of(Role.TIME) == NONE && (meant || lacksDate || timing == Timing.REQUIRED)) {
            throw failure("found no column of times. Name it with --time");
        }
    }

    /** Returns a role's column, counted from 0, or {@link #NONE}. */
    int of(Role role) {
        return chosen.getOrDefault(role, NONE);
    }

    /** Returns the columns that have a role. */
    Set<Integer> used() {
        return chosen.values().stream().filter(column -> column != NONE).collect(toSet());
    }

    /** Returns the name of a role's column, which is empty if it has none. */
    String nameOf(Role role) {
        return nameOf(of(role));
    }

    private String nameOf(int column) {
        return column == NONE || names.isEmpty() ? "" : names.get(column);
    }

    /** Returns the most values that a row may have. With more, a separator inside a value has shifted the rest. */
    int width() {
        int used = chosen.values().stream().mapToInt(column -> column + 1).max().orElse(0);
        return Math.max(Math.max(used, names.size()), body.usualWidth());
    }

    /** Tells whether the file gives reason to doubt that both ends are one kind of id, and the user has not said. */
    boolean mayHoldTwoKinds() {
        if (!(options.srcPrefix + options.dstPrefix).isEmpty() || (options.src != null && options.dst != null)) {
            return false;
        }
        return body.commentsMention("bip|bipartite|two-mode") || !Role.areOneKind(nameOf(Role.SRC), nameOf(Role.DST));
    }

    /** Tells whether the columns are called as in the HTTP interface, which defines what they hold. */
    boolean haveOwnNames() {
        return Stream.of(Role.SRC, Role.DST, Role.TIME)
                .allMatch(role -> !chosen.containsKey(role) || nameOf(role).equalsIgnoreCase(role.word()));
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
        List<Integer> alike =
                given.matches("[0-9]{1,9}") ? List.of(Integer.parseInt(given) - 1) : Role.columnsNamed(given, names);
        int column = alike.size() == 1 ? alike.getFirst() : names.indexOf(given);
        if (column < 0 || column >= available) {
            throw failure("--%s %s is not a column".formatted(role.word(), Excerpts.quote(given)));
        }
        if (chosen.containsValue(column)) {
            throw failure("--%s names %s, which is already taken".formatted(role.word(), describe(column)));
        }
        chosen.put(role, column);
    }

    /** Gives a role that has no column yet the one candidate, and refuses a choice that changes the result. */
    private void takeOnly(Role role, List<Integer> candidates) {
        List<Integer> left = free(candidates::contains);
        if (chosen.containsKey(role) || left.isEmpty()) {
            return;
        }
        boolean changesResult = timing != Timing.UNIMPORTANT || (role != Role.TIME && role != Role.KIND);
        if (left.size() > 1 && changesResult) {
            throw new CommandFailure("the %1$s could be in %2$s. Choose one with --%1$s"
                    .formatted(role.word(), left.stream().map(this::describe).collect(joining(" or "))));
        }
        chosen.put(role, left.getFirst());
    }

    private void findAccounts() {
        List<Role> missing =
                Stream.of(Role.SRC, Role.DST).filter(role -> of(role) == NONE).toList();
        List<Integer> candidates = free(Role.accountColumnsIn(names)::contains);
        if (candidates.size() != missing.size()) {
            // A column named for another role, such as a weight that is not wanted, holds no accounts.
            candidates = free(column -> !holdsDates(column) && !Role.isAnyCalled(nameOf(column)));
        }
        boolean firstTwo = missing.size() == 2
                && candidates.size() > 2
                && (names.isEmpty() ? holdAccounts(candidates.get(0), candidates.get(1)) : startsWithPair(candidates));
        if (!missing.isEmpty() && candidates.size() != missing.size() && !firstTwo) {
            throw failure(
                    available < 2
                            ? "it has 1 column, and a link needs 2. See --separator"
                            : "cannot tell which two columns hold the accounts. Name them with --src and --dst");
        }
        for (int i = 0; i < missing.size(); i++) {
            chosen.put(missing.get(i), candidates.get(i));
        }
    }

    /** Names that go on counting, as V1,V2,V3 do, say nothing about their columns. */
    private boolean startsWithPair(List<Integer> columns) {
        List<String> first = columns.stream().map(names::get).toList();
        return Role.areOneKind(first.get(0), first.get(1)) && !Role.areOneKind(first.get(1), first.get(2));
    }

    /** With no header the accounts come first, but only if the column after them cannot hold accounts just as well. */
    private boolean holdAccounts(int first, int second) {
        int third = second + 1;
        boolean timeFirst = holdsUnixTimes(first) || holdsUnixTimes(second);
        if (chosen.containsValue(third) || (holdsUnixTimes(third) && !timeFirst)) {
            return true;
        }
        boolean fractions = body.values(third).stream().anyMatch(value -> value.matches("-?[0-9]*[.,]0*[1-9][0-9]*"));
        boolean weightsExpected = timing.isForAJob() || body.commentsMention("a?sym|(pos|multi)?weighted");
        boolean weights = weightsExpected && holdsNumbers(third) && !timeFirst;
        if (body.rows().stream().map(Line::length).distinct().count() > 1 && !(fractions && weights)) {
            throw failure("its rows differ in length, as an adjacency list's do. Write one link on each line, add"
                    + " --skip-lines N to leave out a title, or name the accounts' columns with --src and --dst");
        }
        // The ends of links share their ids, as a time, a row's number or a relation does with neither.
        boolean shareIds =
                body.shared(first, second) > 2 * Math.max(body.shared(first, third), body.shared(second, third));
        return fractions || weights || (shareIds && !numbersTheRows(first, second));
    }

    /** Tells whether a column counts up by one, other than as the ids along a chain do. */
    private boolean numbersTheRows(int column, int next) {
        List<String> values = body.values(column);
        return body.shared(next, next) < values.size()
                && Stream.of(0, 1)
                        .anyMatch(start -> IntStream.range(0, values.size())
                                .allMatch(row -> values.get(row).equals(Integer.toString(start + row))));
    }

    private boolean holdsNumbers(int column) {
        return body.mostly(column, Sample::isNumber);
    }

    private boolean holdsDates(int column) {
        return body.mostly(column, Dates::looksLikeDate);
    }

    /** A duration looks the same, so the column must also be named as a time, or follow the date. */
    private boolean holdsTimesOfDay(int column) {
        return body.mostly(column, Dates::looksLikeTimeOfDay)
                && (holdsDates(column - 1) || Role.TIME.isCalled(nameOf(column)));
    }

    private boolean holdsUnixTimes(int column) {
        return body.mostly(column, TimeScale::looksLikeUnixTime);
    }

    private List<Integer> free(IntPredicate test) {
        return IntStream.range(0, available)
                .filter(column -> !chosen.containsValue(column) && test.test(column))
                .boxed()
                .toList();
    }

    /** Adds what there is to choose from. */
    CommandFailure failure(String problem) {
        List<String> shown = names.isEmpty() ? body.rows().getFirst().cells() : names;
        String cells = shown.stream().limit(30).map(Excerpts::quote).collect(joining(", "));
        return new CommandFailure(problem + (names.isEmpty() ? ". The first row is " : ". The columns are ") + cells);
    }
}
