package dev.windlass.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.Labels;
import dev.windlass.files.export.LabelsParquet;
import dev.windlass.files.folders.Part;
import dev.windlass.text.CommandFailure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The samples come from pyarrow and DuckDB: see {@code make.py} beside them. */
class ParquetTest {
    private static final String[] AS_LINKS = {"--src=account", "--dst=label"};

    @ParameterizedTest
    @ValueSource(strings = {"snappy", "zstd-nanos", "gzip-int96", "lz4-decimal"})
    void everyTypeAndCodecGivesTheSameLinks(String name) throws IOException {
        assertThat(Reading.of(sample(name)).links())
                .containsExactly("1|2|1700000000123|", "2|card:é|1700000060000|", "3|007|1700000120000|");
    }

    @Test
    void valuesAreSpelledAsInText() throws IOException {
        assertThat(Reading.of(sample("duckdb")).links())
                .containsExactly("123e4567-e89b-12d3-a456-426614174000|7|1700000000000|card");
        assertThat(Reading.of(sample("unsigned")).pairs()).isEqualTo("18446744073709551615-4294967295");
        assertThat(Reading.of(sample("empty")).links()).isEmpty();
    }

    @Test
    void onlyATimestampWithNoZoneTakesTheOption() throws IOException {
        assertThat(Reading.of(sample("zstd-nanos"), "--zone=+01:00").links()).contains("1|2|1699996400123|");
        assertThat(Reading.of(sample("snappy"), "--zone=+01:00").links()).contains("1|2|1700000000123|");
    }

    @Test
    void aNullRefusesItsRow() throws IOException {
        assertThat(Reading.of(sample("nulls")).told())
                .contains("row 2: invalid: src is empty", "row 3: invalid", "row 4: invalid: 'NULL' is a placeholder")
                .contains("4 rows read: 1 accepted, 3 refused");
    }

    /** No float of 16 bits is 0.9. The nearest is 0.8999, which stands for it. */
    @Test
    void aFloatOfSixteenBitsIsTheNumberThatWasMeant() throws IOException {
        assertThat(Reading.of(sample("half-floats"), "--where=score >= 0.9").pairs())
                .isEqualTo("1-2 3-007");
    }

    /** A change to a value cannot be noticed, since these pages have no checksums. A change to a page's size must be. */
    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aPageThatIsLongerThanItsColumnStopsTheReading() throws IOException {
        byte[] damaged = sample("half-floats");
        int sizeOfFirstPageOfValues = 46;
        damaged[sizeOfFirstPageOfValues] = (byte) (damaged[sizeOfFirstPageOfValues] + 2);

        assertStops(damaged, "a page is longer than its column");
    }

    @Test
    @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void noDamagedByteMakesAReadingHangOrCrash() throws IOException {
        byte[] sound = sample("snappy");
        int stops = 0;
        for (int at = 0; at < sound.length; at++) {
            byte[] damaged = sound.clone();
            damaged[at] = (byte) (sound[at] + 2);
            try {
                var _ = Reading.of(damaged);
            } catch (CommandFailure _) {
                stops++;
            }
        }

        assertThat(stops).isGreaterThan(sound.length / 10);
    }

    @Test
    void whatCannotBeReadStopsWithTheCause() throws IOException {
        ByteArrayOutputStream zipped = new ByteArrayOutputStream();
        try (GZIPOutputStream out = new GZIPOutputStream(zipped)) {
            out.write(sample("snappy"));
        }

        assertStops(sample("floats"), "reformatted");
        assertStops(sample("brotli"), "BROTLI");
        assertStops(zipped.toByteArray(), "Name the file itself");
        byte[] whole = sample("snappy");
        for (int length = 5; length < whole.length; length += 37) {
            assertStops(Arrays.copyOf(whole, length), "cut short");
        }
    }

    @Test
    void nestedEndsLeaveNoOtherColumnsToBeTakenForTheAccounts() throws IOException {
        assertStops(sample("nested-ends"), "src in 'from' is nested");
    }

    @Test
    void columnsThatAreNotReadMayHaveAnyNameAndWholeDecimalsAreIntegers() throws IOException {
        assertThat(Reading.of(sample("odd-columns")).pairs()).isEqualTo("10-2 20-card:é 30-007");
    }

    @Test
    void rawBytesAreReadAsHexadecimalOnceTheUserSaysSo() throws IOException {
        assertStops(sample("raw-bytes"), "Add --hex 'dst'");
        assertThat(Reading.of(sample("raw-bytes"), "--hex=dst").pairs()).isEqualTo("ann-00ff10a1 bob-c3280fa2");
        assertThatThrownBy(() -> Reading.of(sample("raw-bytes"), "--hex=dst", "--hex=src"))
                .hasMessageContaining("'src' names no binary column");
    }

    @Test
    void aRowOfNullsHasNoLinkOfSeveral() throws IOException {
        assertThat(Reading.of(sample("nulls"), "--link=src,dst").told())
                .contains("1 accepted, 1 refused (1 invalid), 2 skipped");
    }

    @Test
    void aColumnOfDocumentsIsNotSampled() throws IOException {
        try (ParquetTable table =
                new ParquetTable(Part.alone("src/test/resources/parquet/documents.parquet"), new FileOptions())) {
            Sample first =
                    table.layout(new Header(new FileOptions(), List.of())).body();

            assertThat(first.values(0)).hasSize(100);
            assertThat(first.values(2)).isEmpty();
        }
    }

    @Test
    void labelsInManyRowGroupsReadBackInOrder() throws IOException {
        String padding = "x".repeat(100);
        AccountIds accounts = new AccountIds();
        AccountIds labels = new AccountIds();
        IntStream.range(0, 50_001).forEach(row -> {
            accounts.add(AccountId.parse(padding + row));
            labels.add(row / 3);
        });
        Labels page = new Labels(accounts, labels, new long[0]);
        ByteArrayOutputStream out = new ByteArrayOutputStream();

        LabelsParquet.write(List.of(page, page).iterator(), out);

        Reading reading = Reading.of(out.toByteArray(), AS_LINKS);
        assertThat(reading.links())
                .isEqualTo(IntStream.range(0, 100_002)
                        .mapToObj(row -> padding + row % 50_001 + "|" + row % 50_001 / 3 + "|0|")
                        .toList());
        assertThat(FileLinks.place(reading.rows(), 100_001)).isEqualTo(100_002);
    }

    @Test
    void anExportThatFailsIsNoParquetFile() {
        AccountIds one = AccountIds.of(AccountId.of(1));
        Iterator<Labels> failing = Stream.of(1, 0)
                .map(divisor -> new Labels(one, one, new long[1 / divisor]))
                .iterator();
        ByteArrayOutputStream out = new ByteArrayOutputStream();

        assertThatThrownBy(() -> LabelsParquet.write(failing, out)).isInstanceOf(ArithmeticException.class);
        assertThatThrownBy(() -> Reading.of(out.toByteArray(), AS_LINKS)).isInstanceOf(CommandFailure.class);
    }

    private static void assertStops(byte[] file, String cause) {
        assertThatThrownBy(() -> Reading.of(file))
                .isInstanceOf(CommandFailure.class)
                .hasMessageContaining(cause);
    }

    private static byte[] sample(String name) throws IOException {
        return Files.readAllBytes(Path.of("src/test/resources/parquet", name + ".parquet"));
    }
}
