package dev.windlass.files;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.windlass.files.LinkFile.Timing;
import dev.windlass.files.Sample.Line;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import java.util.EnumMap;
import java.util.EnumSet;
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
    private static final int MOST_SHOWN = 30;

    private final List<String> names;
    private final Sample body;
    private final FileOptions options;
    private final Timing timing;
    private final int available;
    private final Map<Role, Integer> chosen = new EnumMap<>(Role.class);

    private final Set<Role> byOption = EnumSet.noneOf(Role.class);

    private Columns(Layout layout, Timing timing) {
        this.timing = timing;
        names = layout.names();
        body = layout.body();
        options = layout.options();
        available = names.isEmpty()
                ? body.rows().stream().mapToInt(Line::width).max().orElse(0)
                : names.size();
        takeGiven(Role.TIME, options.time);
        takeGiven(Role.TIME_OF_DAY, options.timeOfDay);
        takeGiven(Role.OP, options.op);
    }

    /** Finds only the time and the mark of deletions, for a job whose other columns go by their own names. */
    static Columns ofTime(Layout layout, List<String> own) {
        Columns columns = new Columns(layout, Timing.OPTIONAL);
        columns.takeOnly(Role.TIME, Role.columnsNamed(Role.TIME.word(), layout.names()));
        // A job that has such a column decides for itself what it means.
        columns.takeOnly(
                Role.OP,
                Role.OP.columnsIn(layout.names()).stream()
                        .filter(op -> !own.contains(layout.names().get(op)))
                        .toList());
        columns.requireTime();
        return columns;
    }

    /** Finds one column of accounts, as {@link Role#SRC}, and the time. */
    static Columns ofAccountAndTime(Layout layout) {
        Columns columns = new Columns(layout, Timing.REQUIRED);
        List<String> names = layout.names();
        columns.takeGiven(Role.SRC, "--account", layout.options().src);
        // A column of that name may also be a balance, and one in cents can even pass for Unix times.
        List<Integer> before = Role.columnsNamed("before", names);
        columns.takeOnly(Role.TIME, before.stream().filter(columns::holdsDates).toList());
        if (before.stream().anyMatch(columns::holdsUnixTimes)) {
            columns.takeOnly(
                    Role.TIME,
                    columns.free(column ->
                            before.contains(column) || columns.isNamedAsTime(column) || columns.holdsDates(column)));
        }
        columns.takeTime();
        columns.takeOnly(Role.TIME, before);
        if (names.isEmpty()) {
            columns.takeOnly(Role.TIME, columns.free(columns::holdsUnixTimes));
        }
        columns.requireTime();
        columns.joinTimeParts(layout);
        for (List<Integer> named :
                List.of(Role.columnsNamed("account", names), Role.accountColumnsIn(names), columns.free(_ -> true))) {
            if (columns.free(named::contains).size() == 1) {
                columns.takeOnly(Role.SRC, named);
            }
        }
        if (columns.of(Role.SRC) == NONE || layout.nested().contains(columns.of(Role.SRC))) {
            throw columns.failure("cannot tell which column holds one account in each row. Name it with --account");
        }
        return columns;
    }

    /** Finds the columns of links. */
    Columns(Layout layout, Timing timing, boolean weighted) {
        this(layout, timing);
        takeGiven(Role.SRC, options.src);
        takeGiven(Role.DST, options.dst);
        takeGiven(Role.KIND, options.kind);
        if (!weighted) {
            options.refuseWeights();
        }
        takeGiven(Role.WEIGHT, weighted ? options.weight : FileOptions.NO_COLUMN);
        List<Integer> clocks = freeClocks();
        takeTime();
        boolean needsTime = timing == Timing.REQUIRED || options.timeScale != null;
        if (names.isEmpty() && needsTime && free(this::holdsNumbers).size() == 1) {
            takeOnly(Role.TIME, free(this::holdsNumbers));
        }
        new AccountColumns(this, layout, timing).choose();
        if (names.isEmpty()) {
            // Under an unknown name, by contrast, a large number is as likely a card or an amount as a time.
            takeOnly(Role.TIME, free(this::holdsUnixTimes));
            boolean thirdIsTime = options.timeScale != null && of(Role.TIME) == NONE && available == THIRD + 1;
            takeOnly(Role.WEIGHT, free(column -> column == THIRD && !thirdIsTime));
            if (needsTime || timing == Timing.EXPECTED) {
                takeOnly(Role.TIME, free(column -> column < body.usualWidth() && holdsNumbers(column)));
            }
        }
        if (of(Role.TIME) != NONE) {
            joinTimeParts(layout);
        } else if (timing.isForAJob() && options.time == null && clocks.stream().anyMatch(this::isNamedAsTime)) {
            throw noTime();
        }
        if (names.isEmpty()) {
            takeOnly(Role.KIND, free(column -> column == FOURTH && of(Role.TIME) == THIRD && !holdsNumbers(column)));
        }
        if (!chosen.containsKey(Role.WEIGHT) && !free(this::holdsNumbers).isEmpty()) {
            throw failure("cannot tell which column holds the weights. Name it with --weight, or add --weight none");
        }
        requireTime();
    }

    /** Columns that are named for another role are none of its candidates. */
    private void takeTime() {
        List<Integer> clocks = freeClocks();
        List<String> timeNames = IntStream.range(0, names.size())
                .mapToObj(column -> clocks.contains(column) || chosen.containsValue(column) ? "" : names.get(column))
                .toList();
        takeOnly(Role.TIME, Role.TIME.columnsIn(timeNames));
        Stream.of(Role.KIND, Role.WEIGHT, Role.OP).forEach(role -> takeOnly(role, role.columnsIn(names)));
        takeOnly(Role.TIME, free(column -> holdsDates(column) && !isNeverTheTime(column)));
    }

    private List<Integer> freeClocks() {
        return free(column -> body.mostly(column, Dates::looksLikeTimeOfDay));
    }

    private void joinTimeParts(Layout layout) {
        try {
            new TimeParts(this, layout).join();
        } catch (CommandFailure unclear) {
            if (timing != Timing.UNIMPORTANT) {
                throw unclear;
            }
        }
    }

    private boolean isNamedAsTime(int column) {
        return Role.TIME.isCalled(nameOf(column));
    }

    private boolean isNeverTheTime(int column) {
        return Role.plain(nameOf(column)).matches(".*(dob|birth|born|expir|until|opened|signup|since).*");
    }

    /** An option about times must not be ignored. */
    private void requireTime() {
        boolean meant = options.time == null
                && (options.timeScale != null || options.dateOrder != null || of(Role.TIME_OF_DAY) != NONE);
        if (of(Role.TIME) == NONE && (meant || timing == Timing.REQUIRED)) {
            throw noTime();
        }
    }

    private CommandFailure noTime() {
        return failure("found no column of times. Name it with --time");
    }

    int available() {
        return available;
    }

    void take(Role role, int column) {
        chosen.put(role, column);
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

    String nameOf(int column) {
        return column == NONE || names.isEmpty() ? "" : names.get(column);
    }

    /** Returns the most values that a row may have. With more, a separator inside a value has shifted the rest. */
    int width() {
        int used = chosen.values().stream().mapToInt(column -> column + 1).max().orElse(0);
        return Math.max(Math.max(used, names.size()), body.usualWidth());
    }

    /** Tells whether the columns are called as in the HTTP interface, which defines what they hold. */
    boolean haveOwnNames() {
        return Stream.of(Role.SRC, Role.DST, Role.TIME)
                .allMatch(role -> !chosen.containsKey(role) || nameOf(role).equalsIgnoreCase(role.word()));
    }

    String describe(Role role) {
        return role.word() + " in " + describe(of(role));
    }

    String describe(int column) {
        return names.isEmpty() ? "column " + (column + 1) : Excerpts.quote(names.get(column));
    }

    String describe(List<Integer> some) {
        return some.stream().limit(MOST_SHOWN).map(this::describe).collect(joining(" or "));
    }

    private void takeGiven(Role role, @Nullable String given) {
        takeGiven(role, role.option(), given);
    }

    private void takeGiven(Role role, String option, @Nullable String given) {
        if (given == null) {
            return;
        }
        byOption.add(role);
        if (given.equals(FileOptions.NO_COLUMN) && role != Role.SRC && role != Role.DST) {
            chosen.put(role, NONE);
            return;
        }
        List<Integer> alike =
                given.matches("[0-9]{1,9}") ? List.of(Integer.parseInt(given) - 1) : Role.columnsNamed(given, names);
        int column = alike.size() == 1 ? alike.getFirst() : names.indexOf(given);
        if (column < 0 || column >= available) {
            throw failure("%s %s is not a column".formatted(option, Excerpts.quote(given)));
        }
        if (chosen.containsValue(column)) {
            throw failure("%s names %s, which is already taken".formatted(option, describe(column)));
        }
        chosen.put(role, column);
    }

    /** Gives a role that has no column yet the one candidate, and refuses a choice that changes the result. */
    void takeOnly(Role role, List<Integer> candidates) {
        List<Integer> left = free(candidates::contains);
        if (chosen.containsKey(role) || left.isEmpty()) {
            return;
        }
        if (left.size() > 1 && changesResult(role)) {
            throw new CommandFailure(
                    "the %1$s could be in %2$s. Choose one with --%1$s".formatted(role.word(), describe(left)));
        }
        chosen.put(role, left.getFirst());
    }

    boolean changesResult(Role role) {
        return timing != Timing.UNIMPORTANT || (role != Role.TIME && role != Role.KIND);
    }

    /** Tells whether an option has settled a role, or the command has no use for it. */
    boolean isGiven(Role role) {
        return byOption.contains(role);
    }

    boolean holdsNumbers(int column) {
        return body.mostly(column, Sample::isNumber);
    }

    boolean holdsDates(int column) {
        return body.mostly(column, Dates::looksLikeDate);
    }

    boolean holdsUnixTimes(int column) {
        return body.mostly(column, TimeScale::looksLikeUnixTime);
    }

    List<Integer> free(IntPredicate test) {
        return IntStream.range(0, available)
                .filter(column -> !chosen.containsValue(column) && test.test(column))
                .boxed()
                .toList();
    }

    /** Adds what there is to choose from. */
    CommandFailure failure(String problem) {
        List<String> shown = names.isEmpty() ? body.rows().getFirst().cells() : names;
        String cells = shown.stream().limit(MOST_SHOWN).map(Excerpts::quote).collect(joining(", "));
        return new CommandFailure(problem + (names.isEmpty() ? ". The first row is " : ". The columns are ") + cells);
    }
}
