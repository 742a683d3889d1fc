package dev.windlass.checker.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.checker.history.Call;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.History;
import dev.windlass.checker.history.Run;
import dev.windlass.checker.traffic.Batch;
import dev.windlass.checker.traffic.Encoding;
import dev.windlass.checker.traffic.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The link's window ends at 60 s and is due at 65 s. Other batches get verdicts throughout, so there is no outage. */
class OutagesTest {
    private static final long LINK_MS = 59_000;

    @ParameterizedTest
    @CsvSource(textBlock = """
            stuck in a paused node,               64000, 64000,  70000, false, true
            sent at the last moment,              64900, 64900,  70000, false, true
            sent too late to arrive,              64990, 64990,  70000, false, false
            sent as late and not delayed,         64900, 64900,  65100, false, true
            sent after it was due,                65100, 65100,  70000, false, false
            queued behind a stuck one,            64000, 69000,  69100, true,  true
            kept back by its client,              64000, 69000,  69100, false, false
            refused until just before the bound,  59000, 59000, 144000, false, true
            refused until after the bound,        59000, 59000, 150000, false, false
            """)
    void aLinkIsOwedItsWindowIfItWasSentOrQueuedInTime(
            String what, long madeMs, long sentMs, long answeredMs, boolean anotherIsStuck, boolean owed) {
        var call = new Call(0, sentMs * 1000, answeredMs * 1000);
        List<Event> events = new ArrayList<>(List.of(answered(call)));
        LongStream.range(0, 200).forEach(second -> events.add(answered(ModelCluster.callAt(second * 1000))));
        if (anotherIsStuck) {
            events.add(answered(new Call(1, 63_000_000, 69_000_000)));
        }
        var run = new Run(new Traffic(1, 60_000, 5_000), Run.Clock.WALL, List.of(), Set.of());
        var outages = new Outages(new History(run, events), Duration.ZERO);

        assertThat(outages.protect(new Batch(0, madeMs, 1, 10, Encoding.BINARY), LINK_MS, call))
                .as(what)
                .isEqualTo(owed);
    }

    private static Event answered(Call call) {
        return new Event.Answered(0, call, new Event.Verdict(1, Map.of()));
    }
}
