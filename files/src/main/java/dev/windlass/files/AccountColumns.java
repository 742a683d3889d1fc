package dev.windlass.files;

import static java.util.stream.Collectors.groupingBy;

import dev.windlass.files.LinkFile.Timing;
import dev.windlass.files.Sample.Line;
import dev.windlass.text.CommandFailure;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the two columns of accounts that the user has not named. It proposes the likeliest two, and then stops the
 * command if any others could be meant as well.
 */
final class AccountColumns {
    private static final List<Role> ENDS = List.of(Role.SRC, Role.DST);

    /** Each column is compared with each, and a table may have thousands. */
    private static final int MOST_COMPARED = 30;

    private final Columns columns;
    private final Layout layout;
    private final List<String> names;
    private final Sample body;
    private final Timing timing;

    AccountColumns(Columns columns, Layout layout, Timing timing) {
        this.columns = columns;
        this.layout = layout;
        this.timing = timing;
        names = layout.names();
        body = layout.body();
    }

    void choose() {
        List<Role> open = missing();
        // A period of validity is called from and to as well.
        open.forEach(end -> columns.takeOnly(
                end,
                end.columnsIn(names).stream()
                        .filter(column -> !columns.holdsDates(column) || isOwn(end, column))
                        .toList()));
        List<Role> unnamed = missing();
        propose(unnamed);
        for (Role end : ENDS) {
            if (layout.nested().contains(columns.of(end))) {
                throw new CommandFailure(columns.describe(end) + " is nested. Convert the file so that each account has"
                        + " a column of its own, or name two such columns with --src and --dst");
            }
        }
        List<Role> doubted =
                open.stream().filter(end -> !isOwn(end, columns.of(end))).toList();
        if (unnamed.stream().map(columns::of).anyMatch(end -> cannotBeAnEnd(end) || isOnlyLeftOver(end))) {
            throw unclear();
        }
        if (!names.isEmpty() && !doubted.isEmpty()) {
            refuseRivals(doubted);
        } else if (!names.isEmpty() && open.size() == 2) {
            refuseCloserPair(
                    columns.free(column -> AccountNames.suggestsAccounts(names.get(column)) && !cannotBeAnEnd(column)));
        } else if (open.size() == 2) {
            refuseCloserPair(columns.free(column -> !columns.holdsDates(column)
                    && !columns.holdsUnixTimes(column)
                    && couldBeAnEnd(column, columns.of(Role.DST))));
        }
    }

    private boolean isOwn(Role end, int column) {
        return columns.nameOf(column).equalsIgnoreCase(end.word());
    }

    private List<Role> missing() {
        return ENDS.stream().filter(end -> columns.of(end) == Columns.NONE).toList();
    }

    private void propose(List<Role> missing) {
        List<Integer> candidates = columns.free(Role.accountColumnsIn(names)::contains);
        if (candidates.size() != missing.size()) {
            candidates = columns.free(column -> !columns.holdsDates(column)
                    && !body.mostly(column, Dates::looksLikeTimeOfDay)
                    && !hasAnotherRole(column));
        }
        boolean firstTwo = missing.size() == 2
                && candidates.size() > 2
                && (names.isEmpty() ? startsWithAccounts(candidates) : startsWithPair(candidates));
        if (!missing.isEmpty() && candidates.size() != missing.size() && !firstTwo) {
            throw unclear();
        }
        for (int i = 0; i < missing.size(); i++) {
            columns.take(missing.get(i), candidates.get(i));
        }
    }

    private CommandFailure unclear() {
        return columns.failure(
                columns.available() < 2
                        ? "it has 1 column, and a link needs 2. See --separator"
                        : "cannot tell which two columns hold the accounts. Name them with --src and --dst"
                                + ", and keep two kinds of id apart with --src-prefix");
    }

    /** A column named for another role, such as a weight that is not wanted, holds no accounts. */
    private boolean hasAnotherRole(int column) {
        return Role.isAnyCalled(columns.nameOf(column));
    }

    private boolean cannotBeAnEnd(int column) {
        return body.mostly(column, Dates::looksLikeTimeOfDay)
                || (!names.isEmpty() && (AccountNames.isOfAnAttribute(names.get(column)) || holdsFractions(column)));
    }

    /** A table may hold no links at all. Its rows' numbers, or a few words, are then all that is left for an end. */
    private boolean isOnlyLeftOver(int end) {
        if (names.size() <= ENDS.size()
                || Role.areOneKind(columns.nameOf(Role.SRC), columns.nameOf(Role.DST))
                || AccountNames.suggestsAccounts(names.get(end))) {
            return false;
        }
        return AccountNames.isOfRows(names.get(end))
                || (body.holdsLabels(end)
                        && 2 * body.distinct(end) <= body.values(end).size());
    }

    private void refuseRivals(List<Role> doubted) {
        List<Integer> others = columns.free(column -> !cannotBeAnEnd(column)
                && !columns.holdsDates(column)
                && !AccountNames.isOfRows(names.get(column))
                && Stream.of(Role.TIME, Role.KIND, Role.WEIGHT, Role.OP)
                        .noneMatch(role -> role.isCalled(names.get(column))));
        boolean paired = Role.areOneKind(columns.nameOf(Role.SRC), columns.nameOf(Role.DST));
        List<Integer> rivals = others.stream()
                .filter(other -> doubted.stream()
                        .map(columns::of)
                        .anyMatch(end -> paired ? displaces(other, end) : !isLabelBeside(other, end)))
                .toList();
        // Two ends that share ids belong together, so it takes two other columns to displace them.
        boolean together = paired
                && body.shared(columns.of(Role.SRC), columns.of(Role.DST)) > 0
                && !columns.holdsUnixTimes(columns.of(Role.SRC));
        if (rivals.size() >= (together ? 2 : 1)) {
            throw couldBeIn(rivals);
        }
        for (List<Integer> alike : others.stream()
                .collect(groupingBy(column -> AccountNames.stem(names.get(column))))
                .values()) {
            if (alike.size() >= 2 && isRivalPair(alike)) {
                throw couldBeIn(alike);
            }
        }
        refuseCloserPair(others);
    }

    /** Countries or banks may stand first. Two other columns then have more ids in common than these have at all. */
    private void refuseCloserPair(List<Integer> others) {
        int codes = Math.max(body.distinct(columns.of(Role.SRC)), body.distinct(columns.of(Role.DST)));
        List<Integer> varied = others.stream()
                .filter(column -> body.distinct(column) > codes && !body.holdsLabels(column))
                .limit(MOST_COMPARED)
                .toList();
        for (int one : varied) {
            for (int other : varied) {
                if (one < other && body.shared(one, other) > codes) {
                    throw couldBeIn(List.of(one, other));
                }
            }
        }
    }

    /** One of a pair gives way only if it is vague or holds people's names, and two of three signs speak for the other. */
    private boolean displaces(int other, int end) {
        return (AccountNames.isVague(names.get(end)) || body.mostly(end, value -> value.contains(" ")))
                && Stream.of(
                                        AccountNames.suggestsAccounts(names.get(other)),
                                        body.holdsLabels(end) || body.mostly(end, TimeScale::looksLikePastUnixTime),
                                        2 * body.distinct(end) <= body.distinct(other))
                                .filter(sign -> sign)
                                .count()
                        >= 2;
    }

    /** Tells whether a column only sorts the links into a few classes, as a browser or a region does. */
    private boolean isLabelBeside(int other, int end) {
        return body.holdsLabels(other)
                && !AccountNames.suggestsAccounts(names.get(other))
                && (!body.holdsLabels(end) || 2 * body.distinct(other) <= body.distinct(end));
    }

    /** Places and banks come in pairs too, but they are fewer than the accounts in them. */
    private boolean isRivalPair(List<Integer> alike) {
        int proposed = body.distinct(columns.of(Role.SRC)) + body.distinct(columns.of(Role.DST));
        return AccountNames.suggestsAccounts(names.get(alike.getFirst()))
                || (alike.size() == 2 && alike.stream().mapToInt(body::distinct).sum() >= proposed);
    }

    private CommandFailure couldBeIn(List<Integer> rivals) {
        return columns.failure(("the accounts could be in %s and %s, or in %s. Name their columns with --src and --dst,"
                        + " and keep two kinds of id apart with --src-prefix")
                .formatted(
                        columns.describe(columns.of(Role.SRC)),
                        columns.describe(columns.of(Role.DST)),
                        columns.describe(rivals)));
    }

    /** Names that go on counting, as V1,V2,V3 do, say nothing about their columns. */
    private boolean startsWithPair(List<Integer> candidates) {
        List<String> first = candidates.stream().map(names::get).toList();
        return Role.areOneKind(first.get(0), first.get(1)) && !Role.areOneKind(first.get(1), first.get(2));
    }

    /** With no header the accounts come first, but only if no column after them can hold accounts just as well. */
    private boolean startsWithAccounts(List<Integer> candidates) {
        int first = candidates.get(0);
        int second = candidates.get(1);
        return isNoEnd(second + 1, first, second)
                && candidates.stream()
                        .filter(later -> later > second + 1 && couldBeAnEnd(later, second))
                        .allMatch(later -> !numbersTheRows(first, second)
                                && body.shared(first, second)
                                        > Math.max(body.shared(first, later), body.shared(second, later)));
    }

    private boolean couldBeAnEnd(int column, int end) {
        boolean label = body.holdsLabels(column) && (columns.holdsNumbers(column) || body.shared(end, column) == 0);
        boolean offset = body.mostly(column, value -> value.matches("[-+][01][0-9][034][05]"));
        // With --window or --time-unit the user has said that there are times, and a last column of numbers holds them.
        boolean saidTime = (timing == Timing.EXPECTED || layout.options().timeScale != null)
                && columns.of(Role.TIME) == Columns.NONE
                && column == columns.available() - 1
                && columns.holdsNumbers(column);
        return !label
                && !offset
                && !saidTime
                && !holdsFractions(column)
                && !cannotBeAnEnd(column)
                && !isTheTime(column);
    }

    /** Phone and account numbers have as many digits as a Unix time, so these count only if nothing else is the time. */
    private boolean isTheTime(int column) {
        return columns.of(Role.TIME) == Columns.NONE && body.mostly(column, TimeScale::looksLikePastUnixTime);
    }

    private boolean isNoEnd(int third, int first, int second) {
        boolean timeFirst = columns.holdsUnixTimes(first) || columns.holdsUnixTimes(second);
        if (columns.used().contains(third) || (isTheTime(third) && !timeFirst)) {
            return true;
        }
        boolean fractions = holdsFractions(third);
        boolean weightsExpected = timing.isForAJob() || body.commentsMention("a?sym|(pos|multi)?weighted");
        boolean weights = weightsExpected && columns.holdsNumbers(third) && !timeFirst;
        if (body.rows().stream().map(Line::length).distinct().count() > 1 && !(fractions && weights)) {
            throw columns.failure(
                    "its rows differ in length, as an adjacency list's do. Write one link on each line, add"
                            + " --skip-lines N to leave out a title, or name the accounts' columns with --src and --dst");
        }
        // The ends of links share their ids, as a time, a row's number or a relation does with neither.
        boolean shareIds =
                body.shared(first, second) > 2 * Math.max(body.shared(first, third), body.shared(second, third));
        return fractions || weights || (shareIds && !numbersTheRows(first, second));
    }

    private boolean holdsFractions(int column) {
        return columns.holdsNumbers(column)
                && body.values(column).stream().anyMatch(value -> value.matches("-?[0-9]*[.,]0*[1-9][0-9]*"));
    }

    /** Tells whether a column counts up by one, other than as the ids along a chain do. */
    private boolean numbersTheRows(int column, int next) {
        List<String> values = body.values(column);
        return body.distinct(next) < values.size()
                && Stream.of(0, 1)
                        .anyMatch(start -> IntStream.range(0, values.size())
                                .allMatch(row -> values.get(row).equals(Integer.toString(start + row))));
    }
}
