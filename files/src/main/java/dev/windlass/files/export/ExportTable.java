package dev.windlass.files.export;

import static dev.windlass.files.export.TableWriter.ValueType.NUMBER;
import static dev.windlass.files.export.TableWriter.ValueType.TEXT;
import static dev.windlass.files.export.TableWriter.ValueType.TIME;
import static dev.windlass.files.export.TableWriter.ValueType.TRUTH;

import dev.windlass.files.export.TableWriter.Column;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The tables that nodes write for an {@link ExportFolder}. */
public enum ExportTable {
    LINKS,
    /** The accounts that have no link. All others appear in the table of links. */
    ACCOUNTS,
    /** The tags that were added or removed by hand. Those that come from a prefix of ids are left out. */
    TAGS,
    /** The accounts that have passed their caps, each with the start of the window in which it did. */
    FULL,
    /** The ids that were once retracted, by the two numbers that a cluster keeps of each. */
    RETRACTED,
    /** The stamped changes of tags that have come, likewise. */
    STAMPS;

    public static ExportTable parse(String text) {
        return Arrays.stream(values())
                .filter(table -> table.spelling().equals(text))
                .findFirst()
                .orElseThrow(() ->
                        new IllegalArgumentException("it must be links, accounts, tags, full, retracted or stamps"));
    }

    public String spelling() {
        return name().toLowerCase(Locale.ROOT);
    }

    public List<Column> columns() {
        return switch (this) {
            case LINKS ->
                List.of(
                        new Column("src", TEXT),
                        new Column("dst", TEXT),
                        new Column("kind", TEXT),
                        new Column("time", TIME),
                        new Column("last_time", TIME));
            case ACCOUNTS -> List.of(new Column("account", TEXT));
            case FULL -> List.of(new Column("account", TEXT), new Column("time", TIME));
            case RETRACTED, STAMPS -> List.of(new Column("key", NUMBER), new Column("hash", NUMBER));
            case TAGS -> List.of(new Column("account", TEXT), new Column("tag", TEXT), new Column("added", TRUTH));
        };
    }
}
