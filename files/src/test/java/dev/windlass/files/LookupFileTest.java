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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
                .containsExactly(new Entry(2, "007", 1_704_153_600_000L), new Entry(3, "Zoë", 1_704_067_200_000L));
    }

    @Test
    void ofTwoColumnsOfAccountsOneMustBeNamed() throws IOException {
        String payments = "payer,payee,time\n1,2,2024-01-01\n";

        assertThatThrownBy(() -> read(payments, null, "")).hasMessageContaining("Name it with --account");
        assertThatThrownBy(() -> read(payments, "buyer", "")).hasMessageContaining("--account 'buyer' is not a column");
        assertThat(read(payments, "payee", "cust:")).map(Entry::account).containsExactly("cust:2");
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

    private List<Entry> read(String text, String column, String prefix) throws IOException {
        Path file = Files.writeString(directory.resolve("pairs"), text);
        Tally tally = new Tally(new PrintWriter(told));
        try (LookupFile entries = LookupFile.read(file.toString(), new FileOptions(), column, prefix, tally)) {
            tally.say(tally.summary());
            return entries.next(10);
        }
    }
}
