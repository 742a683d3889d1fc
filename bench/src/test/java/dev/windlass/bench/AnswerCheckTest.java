package dev.windlass.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.bench.FakeCluster.Fault;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AnswerCheckTest {
    static {
        // Otherwise each reply of the fake cluster waits 40 ms for a delayed TCP acknowledgement.
        System.setProperty("sun.net.httpserver.nodelay", "true");
    }

    private record Outcome(int status, String out, String err) {}

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--workload payments --preload 700",
                "--workload chain-ascending",
                "--workload chain-descending --encoding csv",
                "--special 0=hub,1=merge,2=bridge --ids text",
                "--workload burst --ids text --encoding ndjson"
            })
    void rightAnswersPass(String options) throws IOException {
        try (FakeCluster cluster = new FakeCluster(Fault.NONE)) {
            Outcome outcome = bench(cluster, "manual --export-every 1 " + options);

            assertThat(outcome.status()).as(outcome.err()).isZero();
            assertThat(outcome.out())
                    .containsPattern(
                            "exact \\(as history\\): counts of . windows, .000 lookups, all labels of every window");
            assertThat(outcome.out()).contains("exact (union-find): all labels of every window");
            assertThat(outcome.out().lines().toList().getLast()).contains("publish lag: median");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            WRONG_LABEL     | window 1 (when new): the checksum of the labels is
            MISSING_ACCOUNT | window 1 (when new): the number of labelled accounts is
            DOUBLED_ACCOUNT | window 1 (when new): the checksum of the labels is
            WRONG_SIZE      | window 1 (when new): the size of the component of
            WRONG_COUNT     | window 1 (when new): the number of components is
            LOST_LINK       | window 0 (when new): the number of links is 300, not 299
            NO_HISTORY      | window 0 (as history): the number of labelled accounts is
            REJECTED_LINK   | 1 rejected, the first as {"index":0,"reason":"late"}
            """)
    void aPlantedFaultFailsTheRun(Fault fault, String message) throws IOException {
        try (FakeCluster cluster = new FakeCluster(fault)) {
            Outcome outcome = bench(cluster, "manual --export-every 1");

            assertThat(outcome.status()).isOne();
            assertThat(outcome.err()).contains(message);
            assertThat(outcome.out()).isEmpty();
        }
    }

    @Test
    void refusalsAreCountedAndRetriedWithTheSameKeyAndCutExportsStartAfresh() throws IOException {
        try (FakeCluster cluster = new FakeCluster(Fault.FLAKY)) {
            Outcome outcome = bench(cluster, "manual --export-every 2");

            assertThat(outcome.status()).as(outcome.err()).isZero();
            assertThat(outcome.out()).contains("50.00% refused", "900 accepted", "all labels of windows [0, 2]");
        }
    }

    @Test
    void aClusterThatHasPublishedIsRefused() throws IOException {
        try (FakeCluster cluster = new FakeCluster(Fault.NONE)) {
            assertThat(bench(cluster, "manual").status()).isZero();

            assertThat(bench(cluster, "manual").err()).contains("already published a window");
        }
    }

    @Test
    void aStalledExportEndsTheRunInsteadOfHangingIt() throws IOException {
        try (FakeCluster cluster = new FakeCluster(Fault.STALLED_EXPORT)) {
            assertThat(bench(cluster, "manual --patience 2s").err()).contains("/v1/labels", "had no answer for 2 s");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            manual --ids text --encoding binary | text ids need --encoding csv or ndjson
            manual --special 3=hub              | --special names window 3 of 3
            manual --window soon                | is not a duration such as 500ms
            whole --share 1/2                   | need --preload-only, and then one --start
            whole --share 2/2                   | a share is I/N
            """)
    void badOptionsAreExplained(String arguments, String message) throws IOException {
        try (FakeCluster cluster = new FakeCluster(Fault.NONE)) {
            Outcome outcome = bench(cluster, arguments);

            assertThat(outcome.status()).isNotZero();
            assertThat(outcome.err()).contains(message);
        }
    }

    private static Outcome bench(FakeCluster cluster, String arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int status = Main.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute((arguments + " --windows 3 --links 300 --batch 128 --url " + cluster.url()).split("\\s+"));
        return new Outcome(status, out.toString(), err.toString());
    }
}
