package dev.windlass.files;

import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a user may say about a file. Whatever is left out must be plain from the file itself. */
public final class FileOptions {
    /** The value of a column option which says that the file has no such column. */
    static final String NO_COLUMN = "none";

    @Option(names = "--src", paramLabel = "C", description = "The column of one account: a name, or a number from 1.")
    @Nullable
    String src;

    @Option(names = "--dst", paramLabel = "C", description = "The column of the other account.")
    @Nullable
    String dst;

    @Option(
            names = "--link",
            paramLabel = "C,C[,KIND]",
            description =
                    "A link between two columns, of this kind, in place of --src, --dst and --kind. Repeat it for several from each row.")
    List<String> links = new ArrayList<>();

    @Option(
            names = "--where",
            paramLabel = "'C OP VALUE'",
            converter = Condition.Parser.class,
            description = "Skip the rows for which this does not hold, with =, !=, <, <=, > or >=. It may be repeated.")
    List<Condition> conditions = new ArrayList<>();

    @Option(names = "--time", paramLabel = "C", description = "The column of the time, or 'none'.")
    @Nullable
    String time;

    @Option(names = "--time-of-day", paramLabel = "C", description = "The column to add to a date, or 'none'.")
    @Nullable
    String timeOfDay;

    @Option(
            names = "--op",
            paramLabel = "C",
            description = "A column that marks deletions, or 'none' to ignore all, and marks of non-matches.")
    @Nullable
    String op;

    @Option(names = "--kind", paramLabel = "C", description = "The column of the link's kind, or 'none'.")
    @Nullable
    String kind;

    @Option(names = "--weight", paramLabel = "C", description = "The column of a job's weights, or 'none'.")
    @Nullable
    String weight;

    @Option(names = "--src-prefix", paramLabel = "P", description = "Put before each src, for two kinds of id.")
    String srcPrefix = "";

    @Option(names = "--dst-prefix", paramLabel = "P", description = "Put before each dst.")
    String dstPrefix = "";

    @Option(
            names = "--id-prefix",
            paramLabel = "[FILE:]C=P",
            description = "Put P before the ids of column C, in all files or in one.")
    Map<String, String> idPrefixes = new LinkedHashMap<>();

    @Option(names = "--missing-id", paramLabel = "ID", description = "A placeholder, as -1, whose rows are refused.")
    Set<String> missingIds = new HashSet<>();

    @Mixin
    LiteralIds literalIds = new LiteralIds();

    /** Whether the links are used as they are read, and are not sent to a cluster. */
    boolean isLastJudge;

    /** Whether these are {@link #forTags}, whose columns no option names. */
    boolean isForTags;

    @Option(names = "--skip-lines", paramLabel = "N", description = "Leave out the file's first N lines.")
    long skipLines;

    @Option(names = "--separator", paramLabel = "S", description = "One of: comma, semicolon, tab, pipe, space.")
    @Nullable
    Separator separator;

    /**
     * Reads files that escape with backslashes. It is off because a backslash is an ordinary character in RFC 4180, and
     * telling the two apart would be a guess. Turn it on for such a file. It bears on meaning, so there is no figure.
     * See journal/decisions/files/guessing-less.md.
     */
    @Option(names = "--backslash-escapes", description = "Read \\\" as a quote, and \\\\ as a backslash.")
    boolean backslashEscapes;

    /**
     * Reads rows that end in more separators than the table has. It is off because a row with a separator inside a value
     * and an empty last value looks the same, and would link the wrong ids. Turn it on if no value holds a separator
     * without quotes. It bears on meaning, so there is no figure. See journal/bugs/files/misread-files.md.
     */
    @Option(names = "--padded-rows", description = "Empty values past the table's last column are padding.")
    boolean paddedRows;

    @Option(names = "--quotes", negatable = true, description = "Whether a quote starts a quoted value.")
    @Nullable
    Boolean quotes;

    @Option(names = "--header", negatable = true, description = "Whether the table's first row names its columns.")
    @Nullable
    Boolean header;

    @Option(names = "--comments", negatable = true, description = "Whether #, %% and // start comments.")
    @Nullable
    Boolean comments;

    @Option(names = "--time-unit", paramLabel = "U", description = "What numeric times count: s, ms, us, ns or excel.")
    @Nullable
    TimeScale timeScale;

    @Option(names = "--date-order", paramLabel = "O", description = "How to read 01/02/24: dmy, mdy or ymd.")
    Dates.@Nullable Order dateOrder;

    @Option(names = "--zone", paramLabel = "Z", description = "The zone of dates that name none. Default: UTC.")
    @Nullable
    ZoneId zone;

    @Option(names = "--encoding", paramLabel = "E", description = "Default: that of a byte order mark, or UTF-8.")
    Charset encoding = StandardCharsets.UTF_8;

    @Option(
            names = "--hex",
            paramLabel = "C",
            description = "The name of a binary column of Parquet, to read as hexadecimal.")
    List<String> hexColumns = new ArrayList<>();

    /** The names of the columns of accounts that the command {@code lookup} was given. */
    List<String> accounts = List.of();

    /** The prefixes that the ids of links have got, once those are read. It has the empty one if some have got none. */
    SortedSet<String> prefixesOfLinks = new TreeSet<>();

    /** Whether these options were copied from those of other files, as for a file of tags. They then need not suit this file's format. */
    private boolean areBorrowed;

    /** Returns the rules of {@code --link}, or null if each row has just the one link of {@code --src} and {@code --dst}. */
    @Nullable
    LinkRules linkRules() {
        if (links.isEmpty()) {
            return null;
        }
        if (src != null || dst != null || namesAColumn(kind)) {
            throw new CommandFailure("--link takes the place of --src, --dst and --kind");
        }
        refuse(
                "--src-prefix or --dst-prefix",
                !(srcPrefix + dstPrefix).isEmpty(),
                "--link. Give --id-prefix COLUMN=PREFIX");
        return CommandFailure.onBadInput(() -> LinkRules.parse(links));
    }

    /** Returns the columns that may be empty, or absent from a part of a table, each with the option that names it. */
    Map<String, String> optionalColumns() {
        Map<String, String> columns = new LinkedHashMap<>();
        LinkRules rules = linkRules();
        if (rules != null) {
            rules.fields().forEach(field -> columns.put(field, "--link"));
        }
        if (accounts.size() > 1) {
            accounts.forEach(account -> columns.put(account, "--account"));
        }
        conditions.forEach(condition -> columns.put(condition.column(), "--where"));
        return columns;
    }

    void requireHexAmong(List<String> untyped) {
        for (String column : hexColumns) {
            if (Role.columnsNamed(column, untyped).isEmpty()) {
                throw new CommandFailure(
                        "--hex " + Excerpts.quote(column) + " names no binary column of a Parquet file");
            }
        }
    }

    /** Returns the options for reading a file of tags that is sent together with link files that have these options. */
    FileOptions forTags() {
        FileOptions tags = new FileOptions();
        tags.isForTags = true;
        tags.accounts = List.of("account");
        tags.time = Role.TIME.word();
        tags.op = NO_COLUMN.equals(op) ? op : null;
        tags.literalIds = literalIds;
        tags.dateOrder = dateOrder;
        tags.zone = zone;
        tags.encoding = encoding;
        tags.backslashEscapes = backslashEscapes;
        tags.paddedRows = paddedRows;
        tags.quotes = quotes;
        tags.comments = comments;
        tags.areBorrowed = true;
        return tags;
    }

    void refuseOptionsOfText() {
        if (areBorrowed) {
            return;
        }
        String reason = "Parquet, which is no text";
        refuse("--skip-lines", skipLines != 0, reason);
        refuse("--separator", separator != null, reason);
        refuse("--backslash-escapes", backslashEscapes, reason);
        refuse("--padded-rows", paddedRows, reason);
        refuse("--[no-]quotes", quotes != null, reason);
        refuse("--[no-]header", header != null, reason);
        refuse("--[no-]comments", comments != null, reason);
        refuse("--encoding", !encoding.equals(StandardCharsets.UTF_8), reason);
    }

    void refuseOptionsOfLinks() {
        String reason = "this job, whose records are no links";
        refuse("--src", src != null, reason);
        refuse("--dst", dst != null, reason);
        refuse("--link", !links.isEmpty(), reason);
        refuse("--kind", namesAColumn(kind), reason);
        refuse("--weight", namesAColumn(weight), reason);
        refuse("--src-prefix", !srcPrefix.isEmpty(), reason);
        refuse("--dst-prefix", !dstPrefix.isEmpty(), reason);
        refuse("--missing-id", !missingIds.isEmpty(), reason);
        refuse("--allow-id or --literal-ids", literalIds.areGiven(), reason);
    }

    void refuseWeights() {
        refuse("--weight", namesAColumn(weight), "links without weights");
    }

    private static boolean namesAColumn(@Nullable String option) {
        return option != null && !option.equals(NO_COLUMN);
    }

    private static void refuse(String option, boolean isGiven, String input) {
        if (isGiven) {
            throw new CommandFailure(option + " does not apply to " + input);
        }
    }

    ZoneId zoneOrUtc() {
        return zone == null ? ZoneOffset.UTC : zone;
    }

    /** Says that no cluster will judge the ids, so that they must pass its rule here. Returns these options. */
    public FileOptions withoutCluster() {
        isLastJudge = true;
        return this;
    }

    /** Tells whether the user has allowed a cell's id, with its prefix or without. */
    boolean takesLiterally(String prefix, String cell) {
        return takesLiterally(prefix + cell) || takesLiterally(cell);
    }

    boolean takesLiterally(String id) {
        return literalIds.include(id);
    }

    boolean hasQuotes() {
        return !Boolean.FALSE.equals(quotes);
    }

    boolean hasComments() {
        return !Boolean.FALSE.equals(comments);
    }
}
