package dev.windlass.bench.timeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimelineTest {
    private static final long WINDOW = 7;
    private static final long END = 8_000;

    @Test
    void waitsAreSplitIntoTheLastNodeAndTheNetwork() {
        assertThat(print(node("a", 0, 10), node("b", 0, 10), node("slow", 0, 70)))
                .containsPattern("computing supersteps +30 ")
                .containsPattern("waiting for the last node +40 ")
                .containsPattern("messages under way +5 ")
                .containsPattern("waiting for the disks +20 ")
                .containsPattern("100% +slow");
    }

    @Test
    void aClockThatIsAheadDoesNotMakeItsNodeLate() {
        assertThat(print(node("a", 0, 10), node("ahead", 500, 10), node("slow", 0, 70)))
                .containsPattern("began the last pass +100 \\(100\\) +100 \\(100\\) +100 \\(100\\)")
                .containsPattern("heard it is published +230 \\(230\\) +230 \\(230\\) +230 \\(230\\)");
    }

    @Test
    void logsWithoutATraceAreRefused() {
        assertThatThrownBy(() -> print(new NodeTrace("a", List.of("Ready")))).hasMessageContaining("trace");
    }

    /** Returns the trace of a node whose one superstep ends 75 ms after it began, however long the node computes. */
    private static NodeTrace node(String name, long clockLead, long computing) {
        return new NodeTrace(
                name,
                List.of(
                        line(clockLead + 90, "WindowTrace - Windows up to 7 are closed"),
                        line(
                                clockLead + 205,
                                "BatchTrace - Pass 0 of windows 7 to 7 took 105 ms, with 0 spare supersteps."
                                        + " Input, finish, encoding, sync and standbys took [1, 2, 3, 20, 4] ms."
                                        + " Computing+waiting:messages were " + computing + "+" + (75 - computing)
                                        + ":9"),
                        line(clockLead + 230, "WindowTrace - Windows up to 8 are published")));
    }

    private static String line(long millisAfterEnd, String text) {
        return Instant.ofEpochMilli(END + millisAfterEnd) + " DEBUG " + text;
    }

    private static String print(NodeTrace... nodes) {
        StringWriter text = new StringWriter();
        new Timeline(List.of(nodes), 1_000, WINDOW, WINDOW).print(new PrintWriter(text));
        return text.toString();
    }
}
