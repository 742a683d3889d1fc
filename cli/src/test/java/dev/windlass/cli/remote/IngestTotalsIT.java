package dev.windlass.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cli.CommandRun;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** What {@code ingest} reports is what the cluster has and has published. */
@ReplayedCluster.StartedWith("--no-strict-ids")
class IngestTotalsIT extends ReplayedCluster {
    private static final long YEAR = 365 * 1_440 * MINUTE;

    @Test
    void restampedRowsArePublishedWithAllTheirRepeats() throws IOException {
        cluster.publish(firstOpenWindow() + 2);
        String once = rows(500, row -> "a" + row + ",shop,@");

        assertThat(run("ingest --late restamp " + file(once.repeat(2))).out()).contains("1000 accepted");
        assertThat(latestLinks()).hasSize(1_000);

        assertThat(run("ingest --late restamp " + file(once.repeat(3))).out()).contains("1500 accepted");
        assertThat(latestLinks()).hasSize(500);
    }

    @Test
    void allowingAnIdAddsOnlyItsRows() throws IOException {
        String ingest = "ingest "
                + file("b1,x\u200b,@\n" + rows(40_000, row -> "b" + row + ",shop,@") + "b1,y\u200b,@\nb2,x\u200b,@\n");

        assertThat(run(ingest + " --keep-open").out()).contains("40000 accepted");
        assertThat(run(ingest + " --keep-open --allow-id x\u200b").out()).contains("40002 accepted");
        assertThat(run(ingest + " --literal-ids").out()).contains("40003 accepted");

        assertThat(latestLinks().size()).isEqualTo(40_003);
    }

    @Test
    void aFileThatHasGrownAddsOnlyItsNewRowsToAnOpenWindow() throws IOException {
        run("ingest --keep-open " + file("g1,g2,@\n"));
        run("ingest " + file("g1,g2,@\ng3,g4,@\n"));

        assertThat(latestLinks()).as("each row of a file that has grown, once").hasSize(2);
    }

    @Test
    void anEditedFileAddsOnlyItsNewRowsAndAnotherFileAllOfItsOwn() throws IOException {
        String body = rows(40_000, row -> "h" + row % 30_000 + ",shop,@");
        String edited = file("right,h1,@\nh7,shop,@\n" + body);
        run("ingest --keep-open " + file("wrong,h1,@\n" + body));

        assertThat(run("ingest --keep-open " + edited).out()).contains("40002 accepted");
        run("ingest --keep-open " + edited + " " + file("i1,i2,@\n"));
        run("ingest " + file("j1,j2,@\nh5,shop,@\nj3,j4,@\n"));

        assertThat(latestLinks().size()).isEqualTo(40_001 + 2 + 1 + 3);
        assertThat(run("ingest " + edited).out()).contains("40002 accepted");
    }

    @Test
    void aRollingExportAddsOnlyItsNewRows() throws IOException {
        IntFunction<String> link = row -> "w" + row + ",shop," + (start + row);
        run("ingest --keep-open " + file(rows(10, row -> link.apply(20 + row))));
        run("ingest --keep-open " + file(rows(10, row -> link.apply(34 - row))));
        run("ingest " + file(rows(10, row -> link.apply(15 + row))));

        assertThat(latestLinks()).hasSize(20);
    }

    @Test
    void soDoesOneThatIsNewestFirstAndOverlapsWithinOneTime() throws IOException {
        IntFunction<String> link = row -> "v" + row + ",shop," + (start + row / 7);
        run("ingest --keep-open " + file(rows(12, row -> link.apply(11 - row))));
        run("ingest " + file(rows(12, row -> link.apply(20 - row))));

        assertThat(latestLinks()).hasSize(21);
    }

    /** That release left only the keys of its batches, which follow from a file that is gone. */
    @Test
    void aFileThatHasGrownSinceTheLastReleaseSentItAddsOnlyItsNewRows() throws IOException {
        cluster.send(0, "file-of-the-last-release-0", "y1,y2," + start + "\n");
        run("ingest " + file("y1,y2,@\ny3,y4,@\n"));

        assertThat(latestLinks()).as("the rows that the last release had sent").hasSize(2);
    }

    @Test
    void soDoesOneWhoseFirstAndLastRowsHaveAllBeenEdited() throws IOException {
        String body = rows(3_000, row -> "m" + row + ",shop,@");
        run("ingest --keep-open " + file("n1,n2,@\nn3,n4,@\n" + body + "n5,n6,@\nn7,n8,@\n"));
        String edited = file("o1,o2,@\no3,o4,@\n" + body + "o5,o6,@\no7,o8,@\n");

        assertThat(run("ingest --keep-open " + edited).out()).contains("3004 accepted");
        assertThat(run("ingest " + edited).out()).contains("3004 accepted");

        assertThat(latestLinks().size()).isEqualTo(3_008);
    }

    @Test
    void aDeniedRowThatAnotherFormOfItsFileHasAddedIsNotAddedAgain() throws IOException {
        String partly = file("u1,u2,@\nu1,junk,@\n");
        String wholly = file("u3,junk,@\n");
        run("deny-list --add junk");
        run("ingest --keep-open " + partly);
        run("ingest --keep-open " + wholly);
        run("deny-list --remove junk");
        run("ingest --keep-open " + partly + " " + wholly);

        assertThat(run("ingest --keep-open " + partly).out()).contains("2 accepted");
        assertThat(run("ingest " + wholly).out()).contains("1 accepted");

        assertThat(latestLinks()).hasSize(3);
    }

    @Test
    void rowsFromAFastClockWaitAndCloseNothing() throws IOException {
        CommandRun first = run("ingest --keep-open " + file(everyMinute(0) + "c1,c2," + (start + 540 * MINUTE) + "\n"));

        assertThat(first.out()).contains("201 accepted");
        assertThat(first.err()).contains("1 row(s)", "far past the rest");
        assertThat(run("ingest " + file(everyMinute(10))).out()).contains("200 accepted");
        cluster.publish(start / MINUTE + 540);
        assertThat(areJoined("c1 c2")).isTrue();
    }

    @Test
    void aRowWithAWrongYearIsRefusedIfNoneMayWait() throws IOException {
        CommandRun first = run("ingest " + file("d1,d2," + (start + YEAR) + "\n" + everyMinute(0)));

        assertThat(first.out()).contains("200 accepted, 1 refused");
        assertThat(first.err()).contains("line 2: future: its time is far past the rest");
        assertThat(run("ingest " + file(everyMinute(10))).out()).contains("200 accepted");
    }

    @Test
    void rowsThatAnEarlierRunLeftFarAheadAreNotPassedOffAsPublished() throws IOException {
        long far = start + 14 * 1_440 * MINUTE;
        String ingest = "ingest " + file(everyMinute(0) + "s1,s2," + far + "\n");
        run(ingest + " --keep-open");

        CommandRun closing = run(ingest);

        String remedy = "watermark " + Instant.ofEpochMilli(far + MINUTE);
        assertThat(closing.exitCode()).isEqualTo(3);
        assertThat(closing.err()).contains("1 of the accepted rows are not published", remedy);
        run(remedy);
        assertThat(run(ingest).exitCode()).isZero();
        assertThat(areJoined("s1 s2")).isTrue();
    }

    @Test
    void allowingASecondIdBehindAPrefixAddsOnlyItsRows() throws IOException {
        String ingest = "ingest --src-prefix p_ --dst-prefix q_ --allow-id NA " + file("p1,p2,@\nNA,p3,@\nNone,p4,@\n");

        assertThat(run(ingest + " --keep-open").out()).contains("2 accepted");
        assertThat(run(ingest + " --allow-id None").out()).contains("3 accepted");

        assertThat(latestLinks()).hasSize(3);
    }

    /** Release 0.5.0 gave an allowed id the key that any other gets, as r_NA does here. */
    @Test
    void aFileThatHasGoneUnderTheKeysOfAllItsRowsKeepsThem() throws IOException {
        run("ingest " + file("r_1,t_2,@\nr_NA,t_3,@\n"));

        CommandRun again = run("ingest --src-prefix r_ --dst-prefix t_ --allow-id NA " + file("1,2,@\nNA,3,@\n"));

        assertThat(again.out()).contains("2 accepted");
    }

    @Test
    void aNewRowLongAfterTheLateOnesIsPublished() throws IOException {
        long open = start / MINUTE + 2 * 1_440;
        cluster.publish(open - 1);

        CommandRun grown = run("ingest " + file(everyMinute(0) + "n1,n2," + open * MINUTE + "\n"));

        assertThat(grown.out()).contains("1 accepted");
        assertThat(grown.err()).contains("Window " + open + " is published");
        assertThat(areJoined("n1 n2")).isTrue();
    }

    @Test
    void anIdThatLooksLikeRowsGoesInIfItsQuotesAreVouchedFor() throws IOException {
        assertThat(run("ingest --quotes " + file("k1,\"k2,3\nk4,k5\",@\nk6,k7,@\n"))
                        .out())
                .contains("2 accepted");
    }

    @Test
    void anEmptyAnswerNamesTheTagOrKindThatIsNotThere() throws IOException {
        run("ingest " + file("e1,e2,@\n"));

        assertThat(List.of("top --by tag:typo", "members e1 --tag typo", "links e1 --kind typo"))
                .allSatisfy(read -> assertThat(run(read).err()).contains("'typo'"));
    }

    private String everyMinute(int first) {
        return rows(200, row -> "m" + row + ",card:1," + (start + (first + row % 10) * MINUTE));
    }
}
