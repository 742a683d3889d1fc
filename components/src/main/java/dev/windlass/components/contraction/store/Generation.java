package dev.windlass.components.contraction.store;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.Dataflow;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.api.unstable.RowLimit;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One of the two forests over the same accounts. Readers see one, while the other is being rebuilt or lies idle. Code uses the first
 * forest's table names, and a {@link ForestPhase} or a {@link ForestView} maps those to either forest's tables.
 */
public enum Generation {
    FIRST(Register.EXTRA_0, Register.LISTED_0, Register.GONE_0, Register.NOTES_LABELS_0),
    SECOND(Register.EXTRA_1, Register.LISTED_1, Register.GONE_1, Register.NOTES_LABELS_1);

    /**
     * The tables that each forest has for itself. The second forest's accounts are keyed by their slots in the first's table, which
     * alone has the ids.
     */
    public static final List<TableSpec> TABLES = Stream.concat(
                    Stream.of(Forest.ACCOUNTS, Nodes.EXTRA, SizeIndex.SIZES, MainParts.TAKEOVERS, Forest.TAG_COUNTS),
                    HeightParts.TABLES.stream())
            .toList();

    public static final List<ArchiveSpec> ARCHIVES = Stream.concat(
                    Stream.of(
                            Joins.ARCHIVE,
                            OldHooks.ARCHIVE,
                            MergeLog.GROUPS,
                            MergeLog.FORMER_RINGS,
                            SizeIndex.ENTRIES,
                            SizeList.GAPS,
                            Bypasses.ARCHIVE,
                            Pieces.EARLY_PIECES,
                            Pieces.EARLY_HEIRS),
                    HeightParts.ARCHIVES.stream())
            .toList();

    private static final String SUFFIX = "-second";
    private static final Map<String, TableSpec> SECOND_TABLES = TABLES.stream()
            .collect(Collectors.toMap(
                    TableSpec::name,
                    spec -> new TableSpec(
                            spec.name() + SUFFIX,
                            spec.width(),
                            true,
                            spec.packing(),
                            spec.isNumbered() || spec.equals(Forest.ACCOUNTS),
                            spec.allowsRemoval() && !spec.equals(Forest.ACCOUNTS))));
    private static final Map<String, ArchiveSpec> SECOND_ARCHIVES = ARCHIVES.stream()
            .collect(Collectors.toMap(ArchiveSpec::name, spec -> new ArchiveSpec(spec.name() + SUFFIX, spec.width())));

    final Register extra;
    final Register listed;
    final Register gone;
    final Register notesLabels;

    Generation(Register extra, Register listed, Register gone, Register notesLabels) {
        this.extra = extra;
        this.listed = listed;
        this.gone = gone;
        this.notesLabels = notesLabels;
    }

    /** Declares the tables and archives that are used only once there has been a retraction. */
    public static void declareIn(Dataflow flow) {
        flow.declare(Register.TABLE, Nodes.EXTRA, Pieces.PIECES, Pieces.HEIRS, Bypasses.ARCHIVE);
        flow.declare(SizeList.GAPS, Pieces.EARLY_PIECES, Pieces.EARLY_HEIRS, LabelUses.TABLE);
        HeightParts.TABLES.forEach(flow::declare);
        HeightParts.ARCHIVES.forEach(flow::declare);
        TABLES.forEach(spec -> flow.declare(SECOND.own(spec)));
        ARCHIVES.forEach(spec -> flow.declare(SECOND.own(spec)));
        Stream.of(MergeLog.GROUPS, SizeIndex.ENTRIES)
                .forEach(spec -> flow.declare(new RowLimit(SECOND.own(spec).name(), Forest.MAX_REFERENCE)));
    }

    /**
     * Creates one object for each generation. {@code create} gets {@code name} for the first, and that name with a suffix for the
     * second.
     */
    public static <T> Map<Generation, T> forEach(String name, Function<String, T> create) {
        return new EnumMap<>(Map.of(FIRST, create.apply(name), SECOND, create.apply(name + SUFFIX)));
    }

    static Generation live(TableView registers) {
        return Register.LIVE.get(registers) == 0 ? FIRST : SECOND;
    }

    Generation other() {
        return this == FIRST ? SECOND : FIRST;
    }

    TableSpec own(TableSpec spec) {
        return this == FIRST ? spec : SECOND_TABLES.getOrDefault(spec.name(), spec);
    }

    ArchiveSpec own(ArchiveSpec spec) {
        return this == FIRST ? spec : SECOND_ARCHIVES.getOrDefault(spec.name(), spec);
    }
}
