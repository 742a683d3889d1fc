package dev.windlass.files;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.windlass.files.LinkFile.Timing;
import dev.windlass.files.Sample.Line;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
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

    /**
     * The names of the columns that come from folder names such as {@code day=3}. A column in the file itself is preferred for any
     * role.
     */
    private final List<String> folderNames;

    private final boolean isInAFolder;
    private final Sample body;
    private final FileOptions options;
    private final Timing timing;
    private final int available;
    private final Map<Role, Integer> chosen = new EnumMap<>(Role.class);

    private final Set<Role> byOption = EnumSet.noneOf(Role.class);

    /** The columns of accounts that an option such as {@code --link} has listed, in place of {@link Role#SRC} and {@link Role#DST}. */
    private final List<Integer> listed = new ArrayList<>();

    private @Nullable LinkRules rules;

    private Columns(Layout layout, Timing timing) {
        this.timing = timing;
        names = layout.names();
        folderNames = layout.part().names();
        isInAFolder = layout.part().folder() != null;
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
        // If the job has a column of its own with such a name, the job decides what it means.
        columns.takeOnly(
                Role.OP,
                Role.OP.columnsIn(layout.names()).stream()
                        .filter(op -> !own.contains(layout.names().get(op)))
                        .toList());
        columns.takeOnly(Role.TIME, columns.inFolders(Role.TIME.word()::equalsIgnoreCase));
        columns.requireTime();
        return columns;
    }

    /**
     * Finds the columns of a file that has accounts and a time, but no links. One column of accounts becomes {@link Role#SRC}, and
     * several become the {@link #ends}.
     */
    static Columns ofAccountAndTime(Layout layout) {
        Columns columns = new Columns(layout, Timing.REQUIRED);
        List<String> names = layout.names();
        List<String> given = layout.options().accounts;
        if (given.size() == 1) {
            columns.takeGiven(Role.SRC, "--account", given.getFirst());
        } else {
            given.forEach(account -> columns.list("--account", account, layout));
        }
        // A column named "before" may also be a balance, and a balance in cents can even pass for a Unix time.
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
        columns.takeTimeOfFolders();
        columns.requireTime();
        columns.joinTimeParts(layout);
        if (given.size() > 1) {
            return columns;
        }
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
        rules = options.linkRules();
        if (rules != null) {
            rules.fields().forEach(field -> list("--link", field, layout));
        }
        takeGiven(Role.SRC, options.src);
        takeGiven(Role.DST, options.dst);
        takeGiven(Role.KIND, rules == null ? options.kind : FileOptions.NO_COLUMN);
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
        if (rules == null) {
            Stream.of(Role.SRC, Role.DST).forEach(end -> takeOnly(end, inFolders(end.word()::equalsIgnoreCase)));
            new AccountColumns(this, layout, timing).choose();
        }
        if (names.isEmpty()) {
            // Only without a header are large numbers taken for times. Under an unknown name, one is as likely a card
            // or an amount.
            takeOnly(Role.TIME, free(this::holdsUnixTimes));
            boolean thirdIsTime = options.timeScale != null && of(Role.TIME) == NONE && available == THIRD + 1;
            takeOnly(Role.WEIGHT, free(column -> column == THIRD && !thirdIsTime));
            if (needsTime || timing == Timing.EXPECTED) {
                takeOnly(Role.TIME, free(column -> column < body.usualWidth() && holdsNumbers(column)));
            }
        }
        takeTimeOfFolders();
        if (of(Role.TIME) != NONE) {
            joinTimeParts(layout);
        } else if (timing.isForAJob() && options.time == null && clocks.stream().anyMatch(this::isNamedAsTime)) {
            throw noTime();
        }
        if (names.isEmpty()) {
            takeOnly(Role.KIND, free(column -> column == FOURTH && of(Role.TIME) == THIRD && !holdsNumbers(column)));
        }
        takeOnly(
                Role.KIND,
                Role.KIND.columnsIn(folderNames).stream().map(Row::extra).toList());
        if (!chosen.containsKey(Role.WEIGHT) && !free(this::holdsNumbers).isEmpty()) {
            throw failure("cannot tell which column holds the weights. Name it with --weight, or add --weight none");
        }
        requireTime();
    }

    private void list(String option, String given, Layout layout) {
        int column = findOptional(option, given);
        if (column != NONE && chosen.containsValue(column)) {
            throw failure("%s names %s, which is already taken".formatted(option, describe(column)));
        }
        if (layout.nested().contains(column)) {
            throw new CommandFailure(
                    describe(column) + " is nested. Convert the file so that each account has a column of its own");
        }
        listed.add(column);
    }

    /**
     * Takes the time from a column that a folder's name gives. That is tried only if the file has no time, since tables are often
     * partitioned by just the day.
     */
    private void takeTimeOfFolders() {
        List<Integer> dates = inFolders(_ -> true).stream()
                .filter(column -> !isNeverTheTime(column)
                        && (holdsDates(column) || (isNamedAsTime(column) && body.mostly(column, Sample::hasDigit))))
                .toList();
        takeOnly(Role.TIME, dates);
    }

    private List<Integer> inFolders(Predicate<String> name) {
        return IntStream.range(0, folderNames.size())
                .filter(index -> name.test(folderNames.get(index)))
                .mapToObj(Row::extra)
                .toList();
    }

    /** Returns all columns that have a name, with those of the folders. */
    List<Integer> named() {
        return Stream.concat(IntStream.range(0, names.size()).boxed(), inFolders(_ -> true).stream())
                .toList();
    }

    /** Returns the {@code --link} rules that make several links from each row, or null if a row has just one link. */
    @Nullable
    LinkRules rules() {
        return rules;
    }

    /** Returns the columns of accounts: the src and the dst, or else those that {@code --link} or {@code --account} lists. */
    List<Integer> ends() {
        return listed.isEmpty() ? List.of(of(Role.SRC), of(Role.DST)) : listed;
    }

    /** Columns that are named for another role are none of its candidates. */
    private void takeTime() {
        List<Integer> clocks = freeClocks();
        List<String> timeNames = IntStream.range(0, names.size())
                .mapToObj(column -> clocks.contains(column) || !isFree(column) ? "" : names.get(column))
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
            if (timing.isImportant()) {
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

    /**
     * Fails if no time column was found although one is required, or although an option about times was given, which must not be
     * ignored.
     */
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
        return Stream.concat(chosen.values().stream(), listed.stream())
                .filter(column -> column != NONE)
                .collect(toSet());
    }

    /** Returns the name of a role's column, which is empty if it has none. */
    String nameOf(Role role) {
        return nameOf(of(role));
    }

    String nameOf(int column) {
        if (Row.isExtra(column)) {
            return folderNames.get(Row.extra(column));
        }
        return column == NONE || names.isEmpty() ? "" : names.get(column);
    }

    /** Returns the most values that a row may have. With more, a separator inside a value has shifted the rest. */
    int width() {
        int used = used().stream().mapToInt(column -> column + 1).max().orElse(0);
        return Math.max(Math.max(used, names.size()), body.usualWidth());
    }

    /** Tells whether the columns are called as in the HTTP interface, which defines what they hold. */
    boolean haveOwnNames() {
        return listed.isEmpty()
                && Stream.of(Role.SRC, Role.DST, Role.TIME)
                        .allMatch(role ->
                                !chosen.containsKey(role) || nameOf(role).equalsIgnoreCase(role.word()));
    }

    String describe(Role role) {
        return role.word() + " in " + describe(of(role));
    }

    String describe(int column) {
        if (Row.isExtra(column)) {
            return Excerpts.quote(nameOf(column)) + " of the folder's name";
        }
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
        int column = require(option, given);
        if (!isFree(column)) {
            throw failure("%s names %s, which is already taken".formatted(option, describe(column)));
        }
        chosen.put(role, column);
    }

    /** Returns the column that an option names, or throws a {@link CommandFailure}. */
    int require(String option, String given) {
        int column = find(given);
        if (column == NONE) {
            throw failure(
                    options.isForTags
                            ? "a file of tags needs the columns 'account' and 'time', and this one lacks "
                                    + Excerpts.quote(given)
                            : "%s %s is not a column".formatted(option, Excerpts.quote(given)));
        }
        return column;
    }

    /**
     * Like {@link #require}, but returns {@link #NONE} if a file in a folder lacks the column, since it may be from before its table
     * got that column.
     */
    int findOptional(String option, String given) {
        return isInAFolder
                        && !names.isEmpty()
                        && Role.columnsNamed(given, names).isEmpty()
                ? find(given)
                : require(option, given);
    }

    private int find(String given) {
        if (given.matches("[0-9]{1,9}")) {
            int column = Integer.parseInt(given) - 1;
            return column < available
                    ? column
                    : column - available < folderNames.size() ? Row.extra(column - available) : NONE;
        }
        List<String> all = Stream.concat(names.stream(), folderNames.stream()).toList();
        List<Integer> alike = Role.columnsNamed(given, all);
        int place = alike.size() == 1 ? alike.getFirst() : all.indexOf(given);
        if (all.lastIndexOf(given) > all.indexOf(given)) {
            throw failure("two columns are named %s. Choose one by its number, of %d and %d"
                    .formatted(Excerpts.quote(given), place + 1, all.lastIndexOf(given) + 1));
        }
        return place < names.size() ? place : Row.extra(place - names.size());
    }

    boolean isFree(int column) {
        return !chosen.containsValue(column) && !listed.contains(column);
    }

    /** Gives a role that has no column yet the one candidate, and refuses a choice that changes the result. */
    void takeOnly(Role role, List<Integer> candidates) {
        List<Integer> left = freeWithFolders(candidates::contains);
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
        return role == Role.TIME ? timing.isImportant() : role != Role.KIND || timing != Timing.UNIMPORTANT;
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
                .filter(column -> isFree(column) && test.test(column))
                .boxed()
                .toList();
    }

    List<Integer> freeWithFolders(IntPredicate test) {
        return Stream.concat(
                        free(test).stream(),
                        inFolders(_ -> true).stream().filter(column -> isFree(column) && test.test(column)))
                .toList();
    }

    /** Adds what there is to choose from. */
    CommandFailure failure(String problem) {
        List<String> shown = names.isEmpty()
                ? body.rows().getFirst().cells()
                : named().stream().map(this::nameOf).toList();
        String cells = shown.stream().limit(MOST_SHOWN).map(Excerpts::quote).collect(joining(", "));
        return new CommandFailure(problem + (names.isEmpty() ? ". The first row is " : ". The columns are ") + cells);
    }
}
