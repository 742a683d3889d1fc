package dev.windlass.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables that are many files: partitioned folders, and Delta tables. The sample comes from {@code delta/make.py}. */
class FolderTest {
    private static final String AT_NINE = "|1709283600000|";

    private static final String LIVE_CARDS =
            "kind=card/part-00000-04477b02-3aee-4e6c-8e0b-d4b564f2ece7-c000.zstd.parquet";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "src,dst,time\nA,B,1709283600\n",
                "A,B,1709283600\n",
                "{\"src\": A, \"dst\": B, \"time\": 1709283600}\n"
            })
    void foldersGiveColumnsWhetherTheyOrTheirFilesAreNamed(String form) throws IOException {
        List<Path> files = List.of(
                write(
                        "date=2024-03-01/hour=9/kind=card/part-0",
                        form.replace("A", "1").replace("B", "2")),
                write(
                        "date=2024-03-01/hour=9/kind=ip%3A4+%/batch/part-0",
                        form.replace("A", "3").replace("B", "4")),
                write(
                        "date=2024-03-01/hour=9/kind=__HIVE_DEFAULT_PARTITION__/part-0",
                        form.replace("A", "5").replace("B", "6")));
        write("_SUCCESS", "no rows");
        write("_temporary/kind=card/part-0", "7,8,1709283600\n");
        write("date=2024-03-01/.part-0.crc", "no rows");
        List<String> links = List.of("1|2" + AT_NINE + "card", "3|4" + AT_NINE + "ip:4+%", "5|6" + AT_NINE);

        assertThat(read().links()).containsExactlyInAnyOrderElementsOf(links);
        assertThat(read().told()).containsOnlyOnce("Reading");
        assertThat(Reading.ofFiles(files, LinkFile.Timing.REQUIRED).links()).isEqualTo(read().links());
        assertThat(read("--where=kind = card", "--where=hour < 10").pairs()).isEqualTo("1-2");
    }

    @Test
    void aFolderMarksDeletionsAndNonMatches() throws IOException {
        write("is_deleted=false/is_match=true/a.csv", "src,dst,time\n1,2,5\n");
        write("is_deleted=true/is_match=true/a.csv", "src,dst,time\n3,4,5\n");

        assertThat(read().pairs()).isEqualTo("1-2");
        assertThat(read().told()).contains("a deletion");

        write("is_deleted=false/is_match=false/a.csv", "src,dst,time\n5,6,5\n");
        assertStops("'is_match' of the folder's name");
    }

    @Test
    void aFolderGivesTheTimeOfAFileWithoutOne() throws IOException {
        write("dt=2024-03-01/hour=09/merchant=7/a.csv", "customer,card\nann,c1\n");

        assertStops("the time of day");
        assertThat(read("--time-of-day=hour").links()).containsExactly("ann|c1" + AT_NINE);
        assertThat(read("--time-of-day=hour", "--link=customer,merchant", "--id-prefix=merchant=m:")
                        .pairs())
                .isEqualTo("ann-m:7");
    }

    @ParameterizedTest
    @CsvSource({"paid_at, 1709283617", "event_ms, 1709283617000", "x, 1709283617.5"})
    void aDayDoesNotHideUnixTimesThatFallOnIt(String name, String time) throws IOException {
        write("dt=2024-03-01/a.csv", "src,dst,%s\nann,c1,%s\n".formatted(name, time));
        assertStops("or '" + name + "'. Choose one with --time");

        assertThatThrownBy(() -> Reading.timed("src,dst,date,%s\nann,c1,2024-03-01,%s\n".formatted(name, time)))
                .hasMessageContaining("Choose one with --time");
    }

    @Test
    void aNumberThatIsNoTimeOfTheDayIsLeftAlone() throws IOException {
        write("dt=2024-03-01/a.csv", "src,dst,reference\nann,c1,1609283617\n");

        assertThat(read().links()).containsExactly("ann|c1|1709251200000|");
    }

    @Test
    void aFilesOwnColumnWins() throws IOException {
        write("kind=any/a.csv", "src,dst,time,kind\n1,2,5,card\n");

        assertThat(read().links()).containsExactly("1|2|5|card");
    }

    @Test
    void anOlderPartMayLackAColumnThatSomePartHas() throws IOException {
        write("a.csv", "payer,card,time\nann,c1,1709283600\n");
        write("b.csv", "payer,card,device,time\nbob,c2,d2,1709283600\n");

        assertThat(read("--link=payer,card", "--link=payer,device", "--id-prefix=device=x")
                        .pairs()
                        .split(" ", -1))
                .containsExactlyInAnyOrder("ann-c1", "bob-c2", "bob-xd2");
        assertThatThrownBy(() -> read("--link=payer,devise"))
                .hasMessageContaining("'devise' is not a column of any row");
    }

    @Test
    void anExportIsNamedAsOne() throws IOException {
        write("deny-list.parquet", "");
        write("links/a.csv", "src,dst,time\n1,2,5\n");

        assertStops("is an export");
    }

    @Test
    void aFileThatIsOnlyNamedAsAnExportsIsRead() throws IOException {
        write("export.json", "{\"src\": 1, \"dst\": 2, \"time\": 5}\n");

        assertThat(read().pairs()).isEqualTo("1-2");
    }

    @Test
    void aFolderWithoutRowsOrWithALoopStops() throws IOException {
        write("_SUCCESS", "");
        assertStops("no files with rows");

        Files.createSymbolicLink(folder.resolve("again"), folder);
        assertStops("again");
    }

    @ParameterizedTest
    @ValueSource(strings = {"README.md", "readme", "a.csv.md5", "a.csv.bak", "part_manifest"})
    void aFileThatIsNoPartOfTheTableStops(String name) throws IOException {
        write("a.csv", "src,dst\n1,2\n");
        write(name, "d41d8cd9 a.csv\n");

        assertThatThrownBy(() -> Reading.ofFiles(List.of(folder), LinkFile.Timing.UNIMPORTANT))
                .hasMessageContainingAll(name, "could pass for links");
    }

    @ParameterizedTest
    @CsvSource({"metadata/00001-a.metadata.json, Iceberg", ".hoodie/hoodie.properties, Hudi"})
    void aTableWhoseLogIsNotReadStops(String mark, String format) throws IOException {
        write(mark, "{}");
        Path file = write("data/a.parquet", "");

        assertStops(format);
        assertThatThrownBy(() -> Reading.ofFiles(List.of(file), LinkFile.Timing.REQUIRED))
                .hasMessageContainingAll(format, "Export");
    }

    @Test
    void aDeltaTableGivesItsPresentRowsHoweverItIsNamed() throws IOException {
        copyDeltaTable();
        List<Path> all;
        try (Stream<Path> files = Files.walk(folder)) {
            all = files.filter(file -> file.toString().matches(".*/part-[^/]*")).toList();
        }
        Reading byPattern = Reading.ofFiles(all, LinkFile.Timing.REQUIRED);

        assertThat(read().links())
                .containsExactlyInAnyOrder(
                        "1|2" + AT_NINE + "card", "5|6" + AT_NINE + "ip v4", "9|10" + AT_NINE + "device");
        assertThat(byPattern.links()).isEqualTo(read().links());
        assertThat(byPattern.told()).contains("Leaving out", "and 1 more");
        assertThat(Reading.ofFiles(List.of(folder.resolve("kind=card")), LinkFile.Timing.REQUIRED)
                        .pairs())
                .isEqualTo("1-2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            4 | {"add": {"path": "a.parquet", "deletionVector": {"pathOrInlineDv": "x"}}}  | deletion vectors
            4 | {"metaData": {"configuration": {"delta.columnMapping.mode": "name"}}}      | column mapping
            4 | {"protocol": {"minReaderVersion": 3, "readerFeatures": ["catalogManaged"]}} | catalogManaged
            4 | {"protocol": {"minReaderVersion": 4}}                                      | newer reader
            4 | {"add": {"path": "s3://bucket/a.parquet"}}                                 | another system
            4 | {"add": {"path": "gone.parquet"}}                                          | gone.parquet, which is missing
            4 | {"add": {"path": "cut                                                      | damaged log
            5 | {"commitInfo": {}}                                                         | lacks 00000000000000000004.json
            """)
    void aDeltaTableThatIsMoreThanItsFilesStops(int version, String action, String cause) throws IOException {
        copyDeltaTable();
        write("_delta_log/0000000000000000000" + version + ".json", action + "\n");

        assertStops(cause);
    }

    @Test
    void aRemovedFileNeedsNoSuffixToBeLeftOut() throws IOException {
        copyDeltaTable();
        Path unlisted = Files.copy(onlyFileIn("kind=device"), folder.resolve("kind=card/20240301_k3f9a"));

        assertThat(pairsOf(onlyFileIn("kind=ip%20v4"), unlisted)).isEqualTo("5-6");
    }

    @Test
    void aRemovedFileIsLeftOutBehindASymbolicLink(@TempDir Path outside) throws IOException {
        copyDeltaTable();
        Path live = folder.resolve(LIVE_CARDS);
        Path unlisted = Files.copy(onlyFileIn("kind=device"), folder.resolve("kind=card/old.parquet"));
        Path latest = Files.createSymbolicLink(outside.resolve("latest"), folder.resolve("kind=card"));
        Path chosen = Files.createDirectory(outside.resolve("chosen"));
        Files.createSymbolicLink(chosen.resolve("a"), live);
        Files.createSymbolicLink(chosen.resolve("b"), unlisted);

        assertThat(pairsOf(latest)).isEqualTo("1-2");
        assertThat(pairsOf(latest.resolve(live.getFileName()), latest.resolve("old.parquet")))
                .isEqualTo("1-2");
        assertThat(pairsOf(chosen)).isEqualTo("1-2");
        assertThat(pairsOf(latest.resolve("..")).split(" ", -1)).containsExactlyInAnyOrder("1-2", "5-6", "9-10");
    }

    @Test
    void aPartitionMayLieElsewhere(@TempDir Path outside) throws IOException {
        copyDeltaTable();
        Path partition = folder.resolve("kind=card");
        Files.createSymbolicLink(partition, Files.move(partition, outside.resolve("moved")));
        Path live = folder.resolve(LIVE_CARDS);
        Path unlisted = Files.copy(onlyFileIn("kind=device"), partition.resolve("old.parquet"));

        assertThat(pairsOf(partition)).isEqualTo("1-2");
        assertThat(pairsOf(live, unlisted)).isEqualTo("1-2");
        assertThat(read().links()).hasSize(3);
    }

    @Test
    void aLinkToAFolderKeepsItsColumns(@TempDir Path outside) throws IOException {
        Path file = write("kind=card/a.csv", "src,dst,time\n1,2,5\n");
        Path latest = Files.createSymbolicLink(outside.resolve("latest"), file.getParent());

        assertThat(Reading.ofFiles(List.of(latest), LinkFile.Timing.REQUIRED).links())
                .containsExactly("1|2|5|card");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "file:", "file://", "file://localhost", "FILE:"})
    void aRemovalMaySpellItsFileInAnyWay(String scheme) throws IOException {
        copyDeltaTable();
        write(
                "_delta_log/00000000000000000004.json",
                "{\"remove\": {\"path\": \"%s%s\"}}\n".formatted(scheme, folder.resolve(LIVE_CARDS)));

        assertThat(read().pairs().split(" ", -1)).containsExactlyInAnyOrder("5-6", "9-10");
    }

    @Test
    void aTablesChangesCountOnlyIfTheyAreNamedAlone() throws IOException {
        copyDeltaTable();
        Path changes = Files.createDirectory(folder.resolve("_change_data"));
        Files.copy(onlyFileIn("kind=device"), changes.resolve("cdc-0.parquet"));

        assertThat(pairsOf(changes)).isEqualTo("9-10");
        assertThat(pairsOf(changes.resolve("cdc-0.parquet"), folder.resolve("_delta_log"), folder.resolve(LIVE_CARDS)))
                .isEqualTo("1-2");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "decimal(10,2)|10.00|10",
                "binary|\\\\u0061\\\\u00c3\\\\u00a9|aé",
                "binary|ab|ab",
                "string|10.00x|10.00x"
            })
    void aPartitionsValueIsSpelledAsInAFile(String type, String logged, String id) throws IOException {
        Path file = Path.of("src/test/resources/parquet/snappy.parquet");
        Files.copy(file, folder.resolve("a.parquet"));
        write("_delta_log/00000000000000000000.json", """
                {"protocol": {"minReaderVersion": 1}}
                {"metaData": {"schemaString": "{\\"fields\\": [{\\"name\\": \\"shop\\", \\"type\\": \\"%s\\"}]}"}}
                {"add": {"path": "a.parquet", "partitionValues": {"shop": "%s"}}}
                """.formatted(type, logged));

        assertThat(read("--link=src,shop", "--id-prefix=shop=s:").pairs()).startsWith("1-s:" + id + " ");
    }

    private Path onlyFileIn(String partition) throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve(partition))) {
            return files.findAny().orElseThrow();
        }
    }

    private static String pairsOf(Path... named) {
        return Reading.ofFiles(List.of(named), LinkFile.Timing.REQUIRED).pairs();
    }

    @Test
    void aCheckpointThatLacksAPartIsPassedOver() throws IOException {
        copyDeltaTable();
        write("_delta_log/00000000000000000003.checkpoint.0000000001.0000000002.parquet", "being written");

        assertThat(read().links()).hasSize(3);
    }

    @Test
    void aCheckpointMayKeepItsFilesInSidecars() throws IOException {
        copyDeltaTable();
        Path sidecar =
                Files.createDirectory(folder.resolve("_delta_log/_sidecars")).resolve("a.parquet");
        Files.move(folder.resolve("_delta_log/00000000000000000001.checkpoint.parquet"), sidecar);
        write("_delta_log/00000000000000000001.checkpoint.80a083e8-7026-4e79-81be-64bd76c43a11.json", """
                {"checkpointMetadata": {"version": 1}}
                {"sidecar": {"path": "a.parquet"}}
                """);

        assertThat(read().links()).hasSize(3);
    }

    private void copyDeltaTable() throws IOException {
        PathUtils.copyDirectory(Path.of("src/test/resources/delta/partitioned"), folder);
    }

    private void assertStops(String cause) {
        assertThatThrownBy(this::read).isInstanceOf(CommandFailure.class).hasMessageContaining(cause);
    }

    private Reading read(String... options) {
        return Reading.ofFiles(List.of(folder), LinkFile.Timing.REQUIRED, options);
    }

    private Path write(String name, String text) throws IOException {
        Path file = folder.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }
}
