package dev.windlass.files.export;

import dev.hardwood.InputFile;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.windlass.files.export.TableWriter.Column;
import dev.windlass.files.export.TableWriter.ValueType;
import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A folder that {@code windlass export} has written.
 *
 * <pre>
 * deny-list.parquet             written first, so that an unfinished export is known as one
 * links/part-00000.parquet      and so on, for each {@link ExportTable} and each part
 * export.json                   written last
 * </pre>
 */
public record ExportFolder(Path root) {
    public static final int FORMAT = 2;

    private static final String DESCRIPTION = "export.json";
    private static final String DENY_LIST = "deny-list.parquet";
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(SerializationFeature.INDENT_OUTPUT)
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    /**
     * What {@code export.json} says.
     *
     * @param end the end of the window that was exported
     * @param parts how many files each table has
     * @param checksums the CRC-32C of each file
     * @param origin null in format 1
     */
    public record Description(
            int format,
            long window,
            long end,
            int parts,
            @Nullable Origin origin,
            SortedMap<String, String> checksums) {
        public Description {
            Objects.requireNonNull(checksums);
        }

        /** Returns the tables that the export has. Format 1 has only the first three. */
        public List<ExportTable> tables() {
            return tablesOf(format);
        }
    }

    /**
     * What a load must know of the exporting cluster.
     *
     * @param bindKinds null if all kinds bind
     * @param firstTokens the hashes of all tokens that ever came with its credentials
     * @param revokedTokens those of them that were revoked
     */
    public record Origin(
            long windowMs,
            @Nullable List<String> bindKinds,
            Map<String, Integer> caps,
            List<String> firstTokens,
            List<String> revokedTokens) {
        public Origin {
            caps = new TreeMap<>(caps);
            firstTokens = List.copyOf(firstTokens);
            revokedTokens = List.copyOf(revokedTokens);
        }

        /** Tells whether the same links make the same ids full in a cluster with these settings. The kinds must be sorted. */
        public boolean fillsLike(
                long otherWindowMs, @Nullable List<String> otherKinds, Map<String, Integer> otherCaps) {
            return windowMs == otherWindowMs && Objects.equals(bindKinds, otherKinds) && caps.equals(otherCaps);
        }
    }

    /** The deny-list's entries. Each has the time before which the exporting cluster may have accepted links of it after the export's window, or 0. */
    public record Denials(Map<String, Long> accounts, Map<String, Long> prefixes) {}

    /** Receives a reader that is positioned at one row of a table. */
    public interface RowConsumer {
        void accept(RowReader row);
    }

    /** Tells whether the folder holds an export, whole or not. */
    public boolean isExport() {
        return Files.isRegularFile(root.resolve(DESCRIPTION)) || Files.isRegularFile(root.resolve(DENY_LIST));
    }

    public Path descriptionFile() {
        return root.resolve(DESCRIPTION);
    }

    public Path fileOf(ExportTable table, int part) {
        return root.resolve(nameOf(table, part));
    }

    /** Starts an export in the folder, which must exist. */
    public void begin(Denials denials) throws IOException {
        List<Column> columns = List.of(
                new Column("account", ValueType.TEXT),
                new Column("prefix", ValueType.TEXT),
                new Column("from", ValueType.TIME));
        try (OutputStream out = Files.newOutputStream(root.resolve(DENY_LIST))) {
            TableWriter table = TableWriter.of(LabelsFormat.PARQUET, columns, out);
            for (Map.Entry<String, Long> account : denials.accounts.entrySet()) {
                table.row(Arrays.asList(account.getKey(), null, account.getValue()));
            }
            for (Map.Entry<String, Long> prefix : denials.prefixes.entrySet()) {
                table.row(Arrays.asList(null, prefix.getKey(), prefix.getValue()));
            }
            table.finish();
        }
        for (ExportTable table : ExportTable.values()) {
            Files.createDirectory(root.resolve(table.spelling()));
        }
    }

    /** Returns the content of {@link #descriptionFile}, once all other files are there. */
    public byte[] describe(long window, long end, int parts, Origin origin) throws IOException {
        SortedMap<String, String> checksums = new TreeMap<>();
        for (String name : namesOfFiles(FORMAT, parts)) {
            checksums.put(name, checksumOf(name));
        }
        return JSON.writeValueAsBytes(new Description(FORMAT, window, end, parts, origin, checksums));
    }

    /**
     * Checks every file against its checksum, and returns the export's description. It stops the command if a file is missing or
     * damaged.
     */
    public Description check() throws IOException {
        if (!Files.exists(descriptionFile())) {
            throw new CommandFailure(root + " lacks " + DESCRIPTION + ", so its export has not finished. Export again");
        }
        Description description;
        try {
            description = JSON.readValue(Files.readAllBytes(descriptionFile()), Description.class);
        } catch (JacksonException e) {
            throw new CommandFailure(descriptionFile() + " is damaged, or is not from 'windlass export'", e);
        }
        if (description.format < 1 || description.format > FORMAT) {
            throw new CommandFailure(
                    root + " has the format " + description.format + ", and this release reads up to " + FORMAT);
        }
        if (description.parts < 1
                || description.end < 1
                || (description.origin == null) != (description.format == 1)
                || description.checksums.size()
                        != 1 + (long) description.parts * description.tables().size()) {
            throw new CommandFailure(descriptionFile() + " is damaged");
        }
        for (String name : namesOfFiles(description.format, description.parts)) {
            if (!Files.isRegularFile(root.resolve(name)) || !checksumOf(name).equals(description.checksums.get(name))) {
                throw new CommandFailure(root.resolve(name) + " is missing, or has changed since it was exported");
            }
        }
        return description;
    }

    public void read(ExportTable table, int part, RowConsumer consumer) throws IOException {
        read(fileOf(table, part), consumer);
    }

    public long countRows(ExportTable table, int part) throws IOException {
        try (ParquetFileReader file = ParquetFileReader.open(InputFile.of(fileOf(table, part)))) {
            return file.getFileMetaData().numRows();
        }
    }

    public Denials denials(Description export) throws IOException {
        Denials denials = new Denials(new TreeMap<>(), new TreeMap<>());
        read(root.resolve(DENY_LIST), row -> {
            boolean isPrefix = row.isNull("account");
            (isPrefix ? denials.prefixes : denials.accounts)
                    .put(row.getString(isPrefix ? "prefix" : "account"), export.format > 1 ? row.getLong("from") : 0);
        });
        return denials;
    }

    private static void read(Path path, RowConsumer consumer) throws IOException {
        try (ParquetFileReader file = ParquetFileReader.open(InputFile.of(path));
                RowReader rows = file.buildRowReader().build()) {
            while (rows.hasNext()) {
                rows.next();
                consumer.accept(rows);
            }
        }
    }

    private static List<ExportTable> tablesOf(int format) {
        return format == 1
                ? List.of(ExportTable.LINKS, ExportTable.ACCOUNTS, ExportTable.TAGS)
                : List.of(ExportTable.values());
    }

    private static List<String> namesOfFiles(int format, int parts) {
        List<String> names = new ArrayList<>(List.of(DENY_LIST));
        for (ExportTable table : tablesOf(format)) {
            IntStream.range(0, parts).forEach(part -> names.add(nameOf(table, part)));
        }
        return names;
    }

    private static String nameOf(ExportTable table, int part) {
        return String.format(Locale.ROOT, "%s/part-%05d.parquet", table.spelling(), part);
    }

    private String checksumOf(String name) throws IOException {
        CRC32C checksum = new CRC32C();
        try (InputStream in = new CheckedInputStream(Files.newInputStream(root.resolve(name)), checksum)) {
            in.transferTo(OutputStream.nullOutputStream());
        }
        return HexFormat.of().toHexDigits((int) checksum.getValue());
    }
}
