package dev.windlass.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.text.InputColumns;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The files of one command are judged together. A slash stands for a line end, and a plus for the next file. */
class SeveralFilesTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            user_a,user_b/1,2+user_a,user_b                | 1-2
            user_a,user_b+user_a,user_b/1,2                | 1-2
            user_a,user_b,time+user_a,user_b,time/1,2,4     | 1-2
            +src,dst/1,2+                                  | 1-2
            src,dst/1,2+2,3                                | 1-2 2-3
            customer_id,card_id/1,50+CustomerID,device_id/1,90 | 1-50 1-90
            customer_id,card_id/1,50+src,dst/1,2           | 1-2 1-50
            """)
    void areRead(String files, String links) throws IOException {
        assertThat(read(files).pairs().split(" ", -1)).containsExactlyInAnyOrder(links.split(" ", -1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            txn,from,n,to/T1,1,0.5,2+T2,ann,0.5,bob        | no header | --src 2 --dst 4 | 1-2 ann-bob
            user,card_id/1,50+user,device_id/2,50          | two kinds | --id-prefix card_id=c | 1-c50 2-50
            user,card_id/1,x1+user,device_id/2,x1          | two kinds | --id-prefix 1.csv:2=d | 1-x1 2-dx1
            src,dst,is_deleted/1,2,false+2,3,true/3,4,false | no header | --src 1 --dst 2 --op 3 | 1-2 3-4
            user,card_id/1,50+src,dst/50,51                | two kinds | --id-prefix card_id=c | 1-c50 50-51
            card_a,card_b/1,2+device_a,device_b/2,3        | two kinds | --id-prefix card_a=c --id-prefix card_b=c | c1-c2 2-3
            user,card/1,50+customer,card/1,51              | two kinds | --id-prefix user= --id-prefix customer= | 1-50 1-51
            """)
    void stopUntilAnOptionSettlesIt(String files, String cause, String options, String links) throws IOException {
        assertThatThrownBy(() -> read(files)).hasMessageContaining(cause);
        assertThat(read(files, options.split(" ", -1)).pairs().split(" ", -1))
                .containsExactlyInAnyOrder(links.split(" ", -1));
    }

    @Test
    void aPrefixReachesEveryPartOrStopsTheCommand() throws IOException {
        assertThat(read("user,card_id/1,50+User,Card ID/2,50", "--id-prefix=card_id=c")
                        .pairs())
                .contains("1-c50", "2-c50");
        assertThatThrownBy(() -> read("user,card_id/1,50+2,50", "--id-prefix=card_id=c"))
                .hasMessageContaining("1.csv:2=PREFIX");
        assertThat(read("user,card_id/1,50+2,50", "--id-prefix=2=c").pairs()).contains("1-c50", "2-c50");
    }

    @ParameterizedTest
    @CsvSource({"false, true", "0, 1", "1, -1", "null, 2024-01-31", "c, d", "-, yes"})
    void aColumnOfAnyNameCanMarkDeletions(String kept, String deleted) throws IOException {
        assertThat(read("src,dst,voided/1,2," + kept + "/2,3," + deleted, "--op=voided")
                        .pairs())
                .isEqualTo("1-2");
    }

    @Test
    void aMinusBesideAPlusIsADeletion() throws IOException {
        assertThat(Reading.of("src,dst,change\n1,2,+\n2,3,-\n", "--op=change").pairs())
                .isEqualTo("1-2");
        assertThat(Reading.of("src,dst,op\n1,2,+\n2,3,-\n").pairs()).isEqualTo("1-2");
        assertThatThrownBy(() -> Reading.of("src,dst,change\n" + "2,3,-\n".repeat(3_000) + "1,2,+\n", "--op=change"))
                .hasMessageContaining("cannot tell");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a,b/c,d/src,dst/1,2+src,dst/3,4/5,6                     | --skip-lines=2
            user,card/1,50+card,user/50,2                           | --src-prefix=u
            a,b/c,d/src,dst/1,2+src,dst/3,4                         | --skip-lines=2
            src,dst,time/1,2,950000000000+src,dst,time/3,4,1728000000 | --time-unit=ms
            """)
    void anOptionThatOneFileNeedsSpoilsNoOther(String files, String option) {
        assertThatThrownBy(() -> read(files, option)).hasMessageContaining(option.split("=", 2)[0]);
    }

    @Test
    void aListIsNoMissingId() {
        assertThatThrownBy(() -> read("src,dst/1,2", "--missing-id=-1,0")).hasMessageContaining("Repeat the option");
    }

    @Test
    void aPrefixSettlesOnlyItsOwnColumn() {
        String files = "src,src_type,dst,dst_type/1,user,2,device/2,user,3,device+user,card_id/1,50";

        assertThatThrownBy(() -> read(files, "--id-prefix=card_id=c")).hasMessageContaining("two types");
        assertThatThrownBy(() -> read("src,dst/1,2", "--id-prefix=src=a", "--src-prefix=b"))
                .hasMessageContaining("Give one");
    }

    @ParameterizedTest
    @CsvSource({"24.01.25, 25-Jan-24", "25-Jan-24, 240125", "19-Dec-31, 20-Jan-01"})
    void anOrderOfDatesThatMayBeMeantForAnotherFileTurnsNoneRound(String first, String second) {
        assertThatThrownBy(() -> readYearFirst(first, second)).hasMessageContaining("years with four digits");
    }

    @ParameterizedTest
    @CsvSource({"src, dst", "user, item"})
    void norDoesItInTheFilesOfAJob(String first, String second) throws IOException {
        String top = first + "," + second + ",time\n1,2,";
        List<String> files = List.of(
                Files.writeString(directory.resolve("a.csv"), top + "24.01.25").toString(),
                Files.writeString(directory.resolve("b.csv"), top + "25-Jan-24").toString());
        FileOptions options = new FileOptions();
        options.dateOrder = Dates.Order.YMD;
        RecordFile records = new RecordFile(
                files,
                options,
                null,
                InputColumns.ofTexts(List.of(first, second)),
                new Tally(new PrintWriter(new StringWriter())));

        assertThatThrownBy(() -> records.forEachWindow((_, _) -> {})).hasMessageContaining("years with four digits");
    }

    @Test
    void anOrderOfDatesCountsWhereNoOtherFileCanBeMeant() throws IOException {
        assertThat(readYearFirst("24-Jan-25", "24-Jan-26", "1706140800", "").links())
                .containsExactlyInAnyOrder("1|2|1706140800000|", "1|2|1706227200000|", "1|2|1706140800000|");
        assertThat(readYearFirst("24.01.31", "31-Jan-24").links())
                .containsExactly("1|2|1706659200000|", "1|2|1706659200000|");
    }

    private Reading readYearFirst(String... times) throws IOException {
        List<Path> files = new ArrayList<>();
        for (String time : times) {
            String rows = time.isEmpty() ? "" : "1,2," + time;
            files.add(Files.writeString(directory.resolve(files.size() + ".csv"), "src,dst,time\n" + rows));
        }
        return Reading.ofFiles(files, LinkFile.Timing.REQUIRED, "--date-order", "ymd");
    }

    @Test
    void onePrefixForAllFilesKeepsNoKindsApart() {
        assertThatThrownBy(() -> read("user,card/1,50+user,device/2,50", "--src-prefix=u", "--dst-prefix=d"))
                .hasMessageContaining("two kinds");
    }

    @Test
    void aFileThatIsNamedTwiceWouldCountTwice() throws IOException {
        Path file = Files.writeString(directory.resolve("links.csv"), "src,dst\n1,2");
        Path link = Files.createSymbolicLink(directory.resolve("latest.csv"), file);

        for (Path again : List.of(file, directory.resolve(".").resolve("links.csv"), link)) {
            assertThatThrownBy(() -> Reading.ofFiles(List.of(file, again), LinkFile.Timing.UNIMPORTANT))
                    .hasMessageContainingAll("links.csv", "the same file");
        }
    }

    @Test
    void aPrefixForNoColumnIsAMistake() {
        assertThatThrownBy(() -> read("src,dst/1,2", "--id-prefix", "card=c")).hasMessageContaining("names no column");
    }

    @Test
    void theOrderOfLinksDoesNotDependOnTheFilesNames() throws IOException {
        List<String> links = read("src,dst/1,2/3,4+src,dst/5,6+src,dst/7,8").links();

        assertThat(read("src,dst/7,8+src,dst/5,6+src,dst/1,2/3,4").links()).isEqualTo(links);
    }

    private Reading read(String texts, String... options) throws IOException {
        List<Path> files = new ArrayList<>();
        for (String text : texts.split("\\+", -1)) {
            files.add(Files.writeString(directory.resolve(files.size() + ".csv"), text.replace('/', '\n')));
        }
        return Reading.ofFiles(files, LinkFile.Timing.UNIMPORTANT, options);
    }
}
