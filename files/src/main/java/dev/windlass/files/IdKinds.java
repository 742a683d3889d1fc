package dev.windlass.files;

import dev.windlass.files.folders.Part;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import dev.windlass.text.Placeholders;
import dev.windlass.text.Prefixes;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Knows what kind of id each column of accounts holds, in all the files of a command, and stops the command if an id
 * could be of two kinds: card 7 is not device 7.
 */
final class IdKinds {
    /**
     * One end of a file's links.
     *
     * @param prefix goes before each id
     * @param seen gets each id, unless there is nothing to compare it with
     * @param types the columns that say what each id is, or where it is from
     */
    record End(int column, String prefix, @Nullable SeenIds seen, List<TypeColumn> types) {
        List<Integer> typeColumns() {
            return types.stream().map(TypeColumn::column).toList();
        }

        void requireOneType(Row row) {
            for (TypeColumn each : types) {
                String type = row.text(each.column).strip();
                if (!Placeholders.include(type) && !each.seen.add(prefix + row.text(column), type)) {
                    throw new CommandFailure(Excerpts.quote(row.text(column)) + each.complaint);
                }
            }
        }
    }

    record TypeColumn(int column, IdTypes seen, String complaint) {}

    /** @param name empty for accounts of no stated kind */
    private record Kind(String prefix, String name) {}

    private record Found(Kind kind, String description, SeenIds seen) {}

    private static final int CONVINCING_ROWS = 5;

    private final FileOptions options;
    private final boolean severalFiles;
    private final Map<Kind, Found> found = new LinkedHashMap<>();
    private final Set<Set<Kind>> saidToBeOne = new HashSet<>();
    private final Set<Role> endsWithOwnPrefix = EnumSet.noneOf(Role.class);
    /** The prefixes that go by a name alone, for each length of a row and place in it. */
    private final Map<List<Integer>, String> namedPrefixes = new HashMap<>();

    private final Map<String, String> prefixByName = new HashMap<>();
    private final Set<String> usedKeys = new HashSet<>();
    private final Map<String, IdTypes> typesByName = new HashMap<>();
    private String oneKindAdvice = "--id-prefix COLUMN= for each";

    IdKinds(FileOptions options, boolean severalFiles) {
        this.options = options;
        this.severalFiles = severalFiles;
    }

    /**
     * Returns the kind of id for each of a file's columns of accounts, its {@link Columns#ends}.
     *
     * @param taken those of the file's first rows that pass the conditions
     */
    List<End> endsOf(String file, Layout layout, Sample taken, Columns columns) {
        LinkRules rules = columns.rules();
        if (rules != null) {
            return IntStream.range(0, rules.fields().size())
                    .mapToObj(field -> endOf(field, rules, layout, taken, columns))
                    .toList();
        }
        Kind src = kindOf(Role.SRC, options.srcPrefix, file, layout, columns);
        Kind dst = kindOf(Role.DST, options.dstPrefix, file, layout, columns);
        boolean oneKind = !src.prefix.isEmpty() || saysOneKind(src, dst, columns);
        if (!src.equals(dst) && oneKind) {
            saidToBeOne.add(Set.of(src, dst));
        }
        boolean compared = severalFiles || differ(src, dst);
        oneKindAdvice = "--src %d --dst %d".formatted(columns.of(Role.SRC) + 1, columns.of(Role.DST) + 1);
        if (differ(src, dst) && taken.shared(columns.of(Role.SRC), columns.of(Role.DST)) > 0) {
            throw overlap(columns.describe(Role.SRC), columns.describe(Role.DST));
        }
        return Stream.of(Map.entry(Role.SRC, src), Map.entry(Role.DST, dst))
                .map(end -> {
                    String description = columns.describe(end.getKey()) + (severalFiles ? " of " + file : "");
                    Found kind =
                            found.computeIfAbsent(end.getValue(), key -> new Found(key, description, new SeenIds()));
                    return new End(
                            columns.of(end.getKey()),
                            kind.kind.prefix,
                            compared ? kind.seen : null,
                            areChosenByNumber()
                                    ? List.of()
                                    : typesOf(
                                            columns.of(end.getKey()),
                                            columns.of(end.getKey() == Role.SRC ? Role.DST : Role.SRC),
                                            layout.part(),
                                            taken,
                                            columns));
                })
                .toList();
    }

    /**
     * Works out the kind of id in one column that {@code --link} names. A column has one kind in all its links: payer has the same
     * kind as payee, even in a link with a card.
     */
    private End endOf(int field, LinkRules rules, Layout layout, Sample taken, Columns columns) {
        Part part = layout.part();
        int column = columns.ends().get(field);
        String name = column == Columns.NONE ? rules.fields().get(field) : columns.nameOf(column);
        Optional<String> prefix = statedPrefix(part, name, column);
        if (column == Columns.NONE) {
            return new End(column, "", null, List.of());
        }
        requireSamePrefixInParts(part.file(), layout, column, prefix.isPresent());
        Optional<Integer> twin = columns.ends().stream()
                .filter(other ->
                        other != column && other != Columns.NONE && Role.areOneKind(name, columns.nameOf(other)))
                .findFirst();
        String named = AccountNames.kindUnder(name, twin.isPresent());
        Kind kind = new Kind(prefix.orElse(""), prefix.isPresent() || AccountNames.isOfARole(named) ? "" : named);
        Found known = found.computeIfAbsent(kind, _ -> new Found(kind, columns.describe(column), new SeenIds()));
        return new End(
                column,
                kind.prefix,
                kind.prefix.isEmpty() ? known.seen : null,
                typesOf(column, twin.orElse(Columns.NONE), part, taken, columns));
    }

    /**
     * Tells whether the user has said that both ends are one kind of account. Naming both columns says so, unless the columns' names
     * suggest two kinds and may have been given only to choose the columns.
     */
    private boolean saysOneKind(Kind src, Kind dst, Columns columns) {
        if (options.src == null || options.dst == null) {
            return false;
        }
        return areChosenByNumber()
                || columns.free(_ -> true).isEmpty()
                || !AccountNames.arePlainlyTwo(src.name, dst.name);
    }

    private boolean areChosenByNumber() {
        return Stream.of(options.src, options.dst).allMatch(column -> column != null && Sample.isNumber(column));
    }

    /**
     * Returns the columns that say what an end's id is. A table that links things of any type, or the records of several datasets,
     * has such columns.
     */
    private List<TypeColumn> typesOf(int end, int otherEnd, Part part, Sample body, Columns columns) {
        if (statedPrefix(part, columns.nameOf(end), end).isPresent()) {
            return List.of();
        }
        String own = columns.nameOf(end);
        String other = columns.nameOf(otherEnd);
        Map<String, Integer> opposite = columnsAbout(other, own, columns);
        Map<String, Integer> types = new TreeMap<>();
        columnsAbout(own, other, columns).forEach((topic, column) -> {
            Integer twin = opposite.get(topic);
            if (twin != null && (AccountNames.isOfAScope(topic) || setApart(topic, column, twin, body))) {
                types.put(topic, column);
            }
        });
        columns.freeWithFolders(column ->
                        AccountNames.isOfTheTypeOf(columns.nameOf(column), own) && !types.containsValue(column))
                .forEach(column -> types.put("type", column));
        return types.entrySet().stream()
                .map(type -> new TypeColumn(
                        type.getValue(),
                        typesByName.computeIfAbsent(type.getKey(), _ -> new IdTypes()),
                        (" has two types, so %s may tell of two kinds of id. If it does, add %s where each end has one type, or else convert the file so that each id starts with"
                                        + " its type. If they are one kind, add %s")
                                .formatted(
                                        columns.describe(type.getValue()),
                                        options.links.isEmpty() ? "--src-prefix and --dst-prefix" : "--id-prefix",
                                        oneKindAdvice)))
                .toList();
    }

    /** Returns the free columns that are named for one end's side, by what else their names say. */
    private static Map<String, Integer> columnsAbout(String end, String otherEnd, Columns columns) {
        Map<String, Integer> about = new HashMap<>();
        for (int column : columns.freeWithFolders(_ -> true)) {
            AccountNames.topicOf(columns.nameOf(column), end, otherEnd).ifPresent(topic -> about.put(topic, column));
        }
        return about;
    }

    /**
     * Tells whether two columns each repeat one word, and not the same one. Whatever their names, that says that the ends are from
     * two places.
     */
    private static boolean setApart(String topic, int column, int twin, Sample body) {
        return !AccountNames.isOfAnAttribute(topic)
                && body.rows().size() >= CONVINCING_ROWS
                && Stream.of(column, twin).allMatch(at -> body.distinct(at) == 1 && !body.mostly(at, Sample::isNumber))
                && body.shared(column, twin) == 0;
    }

    private Kind kindOf(Role end, String prefix, String file, Layout layout, Columns columns) {
        Optional<String> stated = statedPrefix(layout.part(), columns.nameOf(end), columns.of(end));
        requireSamePrefixInParts(file, layout, columns.of(end), stated.isPresent());
        if (stated.isPresent()) {
            return new Kind(stated.orElseThrow(), "");
        }
        endsWithOwnPrefix.add(end);
        String name = Role.plain(columns.nameOf(end));
        if (!name.isEmpty()
                && !columns.nameOf(Role.SRC).equalsIgnoreCase(columns.nameOf(Role.DST))
                && !prefixByName.computeIfAbsent(name, _ -> prefix).equals(prefix)) {
            throw new CommandFailure(
                    "%s is the %s here and not in another file, so its ids would get another prefix. Use --id-prefix in place of --src-prefix and --dst-prefix"
                            .formatted(columns.describe(columns.of(end)), end.word()));
        }
        boolean paired = Role.areOneKind(columns.nameOf(Role.SRC), columns.nameOf(Role.DST));
        return new Kind(
                prefix,
                paired && layout.body().commentsMention("bip|bipartite|two-mode")
                        ? end.word()
                        : AccountNames.kindUnder(columns.nameOf(end), paired));
    }

    /** Cutting a file leaves the header in the first part alone, and a prefix that goes by a name would miss the others. Those are read last. */
    private void requireSamePrefixInParts(String file, Layout layout, int column, boolean hasPrefix) {
        List<Integer> place = List.of(layout.length(), column);
        if (Row.isExtra(column)) {
            return;
        }
        if (!layout.names().isEmpty()) {
            keysFor("", layout.names().get(column)).forEach(key -> namedPrefixes.put(place, key));
        } else if (!hasPrefix && namedPrefixes.containsKey(place)) {
            throw new CommandFailure(
                    "it has no header, so --id-prefix %s cannot apply to it. Add --id-prefix %s:%d=PREFIX, where PREFIX may be empty"
                            .formatted(Excerpts.quote(namedPrefixes.get(place)), file, column + 1));
        }
    }

    /** Returns the keys of the id prefix option that name this column. Names are compared as for the other options. */
    private Stream<String> keysFor(String start, String name) {
        return options.idPrefixes.keySet().stream()
                .filter(key -> key.equalsIgnoreCase(start + name)
                        || (key.regionMatches(/* ignoreCase= */ true, 0, start, 0, start.length())
                                && key.indexOf(':', start.length()) < 0
                                && Role.plain(key.substring(start.length())).equals(Role.plain(name))));
    }

    /** Returns the prefix that the user gave for a column. One given for a single file's column wins over one given for all files. */
    private Optional<String> statedPrefix(Part part, String name, int column) {
        Stream<String> files = Stream.of(part.file(), part.folder())
                .filter(Objects::nonNull)
                .flatMap(file -> Stream.of(file + ":", Path.of(file).getFileName() + ":"));
        List<String> keys = Stream.concat(files, Stream.of(""))
                .flatMap(start -> Stream.concat(
                        keysFor(start, name),
                        column < 0 ? Stream.empty() : keysFor(start, Integer.toString(column + 1))))
                .toList();
        usedKeys.addAll(keys);
        return keys.stream()
                .findFirst()
                .map(options.idPrefixes::get)
                .map(prefix -> CommandFailure.onBadInput(() -> Prefixes.requireOne("--id-prefix", prefix)));
    }

    private void refuseIfOverridden(Role end, String prefix) {
        if (!prefix.isEmpty() && !usedKeys.isEmpty() && !endsWithOwnPrefix.contains(end)) {
            throw new CommandFailure(end.option() + "-prefix and --id-prefix are for the same column. Give one");
        }
    }

    private boolean differ(Kind one, Kind other) {
        boolean partyAndAccount =
                (one.name.isEmpty() || other.name.isEmpty()) && AccountNames.isOfParties(one.name + other.name);
        return one.prefix.equals(other.prefix)
                && !one.equals(other)
                && !partyAndAccount
                && !saidToBeOne.contains(Set.of(one, other));
    }

    /** Compares the kinds, once all files are read. */
    void check() {
        refuseIfOverridden(Role.SRC, options.srcPrefix);
        refuseIfOverridden(Role.DST, options.dstPrefix);
        for (String key : options.idPrefixes.keySet()) {
            if (!usedKeys.contains(key)) {
                throw new CommandFailure("--id-prefix " + Excerpts.quote(key) + " names no column of accounts");
            }
        }
        List<Found> earlier = new ArrayList<>();
        for (Found one : found.values()) {
            for (Found other : earlier) {
                if (differ(one.kind, other.kind) && one.seen.overlaps(other.seen)) {
                    throw overlap(other.description, one.description);
                }
            }
            earlier.add(one);
            options.prefixesOfLinks.add(one.kind.prefix);
        }
    }

    private CommandFailure overlap(String one, String other) {
        return new CommandFailure(
                one + " and " + other + " may be two kinds of id, and they overlap. If they are, keep them apart with "
                        + (severalFiles || !options.links.isEmpty()
                                ? "--id-prefix COLUMN=PREFIX, as in --id-prefix card_id=card: or --id-prefix cards.csv:2=card:."
                                        + " If they are one kind, give both the same prefix, which may be empty"
                                : "--src-prefix and --dst-prefix, as in --src-prefix user:. If they are one kind, add "
                                        + oneKindAdvice));
    }
}
