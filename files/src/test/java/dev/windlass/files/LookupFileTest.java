package dev.windlass.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.files.LookupFile.Entry;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class LookupFileTest {
    private final StringWriter told = new StringWriter();

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "account,time\n007,2024-01-02T00:00:00Z\nZoë,2024-01-01T00:00:00Z\n",
                "\uFEFFDate;Amount;Customer ID\r\n2024-01-02;1,50;007\r\n2024-01-01;2,50;\"Zoë\"\r\n",
                "before\taccount\tcard\n1704153600000\t007\t1\n1704067200000\tZoë\t2",
                "\n{\"account\": \"007\", \"time\": 1704153600}\n{\"time\": 1704067200, \"account\": \"Zoë\"}\n",
                "\n007,2024-01-02 00:00:00\nZoë,2024-01-01 00:00:00\n"
            })
    void entriesKeepTheirOrderAndTheirLines(String text) throws IOException {
        assertThat(read(text, null, ""))
                .containsExactly(
                        new Entry(2, List.of("007"), 1_704_153_600_000L),
                        new Entry(3, List.of("Zoë"), 1_704_067_200_000L));
    }

    @Test
    void ofTwoColumnsOfAccountsOneMustBeNamed() throws IOException {
        String payments = "payer,payee,time\n1,2,2024-01-01\n";

        assertThatThrownBy(() -> read(payments, null, "")).hasMessageContaining("Name it with --account");
        assertThatThrownBy(() -> read(payments, "buyer", "")).hasMessageContaining("--account 'buyer' is not a column");
        assertThat(read(payments, "payee", "cust:")).flatMap(Entry::accounts).containsExactly("cust:2");
    }

    @Test
    void aBalanceNamedBeforeIsNotTheTime() throws IOException {
        assertThat(read("account,before,time\n1,250,2024-01-01\n", null, ""))
                .map(Entry::time)
                .containsExactly(1_704_067_200_000L);
        assertThatThrownBy(() -> read("account,before,time\n1,1500000000,2024-01-01\n", null, ""))
                .hasMessageContaining("Choose one with --time");
    }

    @Test
    void aRowWithoutAnAccountOrATimeIsReportedByItsLine() throws IOException {
        String text = "account,time\n,2024-01-01\nNULL,2024-01-01\n3,\n4,2024-01-01\n";

        assertThat(read(text, null, "cust:")).map(Entry::line).containsExactly(5L);
        assertThat(told.toString()).contains("line 2: invalid", "line 3: invalid", "line 4: invalid");
    }

    @Test
    void ofSeveralAccountsEachHasItsPrefixAndAnyMayBeEmpty() throws IOException {
        String text = "payer,card,time\n1,%s,2024-01-01\n2,,2024-01-01\n,-1,2024-01-01\n4,NULL,2024-01-01\n"
                .formatted("x".repeat(126));
        List<String> columns = List.of("card", "payer");

        assertThat(readWith(text, columns, "u:", "--id-prefix=2=c:", "--missing-id=-1"))
                .map(Entry::accounts)
                .containsExactly(List.of("c:" + "x".repeat(126), "u:1"), List.of("", "u:2"), List.of("", ""));
        assertThat(told.toString()).contains("line 5: invalid: 'NULL' is a placeholder");
        assertThatThrownBy(() -> readWith(text, columns, "", "--id-prefix=time=t"))
                .hasMessageContaining("no column of accounts");
        assertThatThrownBy(() -> readWith(text, List.of("payer", "crad"), ""))
                .hasMessageContaining("'crad' is not a column");
    }

    @Test
    void theFilesOfAFolderKeepTheirOrderAndAreCountedThrough() throws IOException {
        for (int day = 1; day <= 9; day++) {
            Path part = Files.createDirectory(directory.resolve("date=2024-01-0" + day));
            Files.writeString(part.resolve("a.csv"), "account,amount\n" + day + ",5\n");
        }
        Tally tally = new Tally(new PrintWriter(told));

        try (LookupFile entries =
                LookupFile.read(directory.toString(), new FileOptions(), List.of("account"), "", false, tally)) {
            assertThat(entries.next(10))
                    .isEqualTo(IntStream.rangeClosed(1, 9)
                            .mapToObj(day ->
                                    new Entry(2L * day, List.of(Integer.toString(day)), (19_722L + day) * 86_400_000))
                            .toList());
        }
        tally.refuseRow(6, "expired", "gone");
        tally.say(tally.summary());
        assertThat(told.toString()).contains("date=2024-01-03/a.csv, line 2: expired");
    }

    @Test
    void linesRiseInTheOrderOfTheFilesWhateverTheyHold() throws IOException {
        Files.writeString(directory.resolve("a.csv"), "account,time,memo\n1,2024-01-01,\"a\nb\nc\"\n2,2024-01-01,d\n");
        Files.writeString(directory.resolve("b.csv"), "u3,2024-01-01\n");
        Files.writeString(directory.resolve("c.csv"), "account,time\n4,2024-01-01\n");
        Tally tally = new Tally(new PrintWriter(told));

        try (LookupFile file = LookupFile.read(directory.toString(), new FileOptions(), List.of(), "", false, tally)) {
            List<Entry> entries = file.next(10);
            assertThat(entries).flatMap(Entry::accounts).containsExactly("1", "2", "u3", "4");
            assertThat(entries).map(Entry::line).containsExactly(2L, 5L, 6L, 8L);
        }
        tally.refuseRow(5, "expired", "gone");
        tally.say(tally.summary());
        assertThat(told.toString()).contains("a.csv, line 5: expired");
    }

    private List<Entry> read(String text, String column, String prefix) throws IOException {
        return readWith(text, column == null ? List.of() : List.of(column), prefix);
    }

    private List<Entry> readWith(String text, List<String> columns, String prefix, String... arguments)
            throws IOException {
        FileOptions options = CommandLine.populateCommand(new FileOptions(), arguments);
        Path file = Files.writeString(directory.resolve("pairs"), text);
        Tally tally = new Tally(new PrintWriter(told));
        try (LookupFile entries =
                LookupFile.read(file.toString(), options, columns, prefix, columns.size() > 1, tally)) {
            tally.say(tally.summary());
            return entries.next(10);
        }
    }
}
