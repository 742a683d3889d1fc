package dev.windlass.checker.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.checker.history.Call;
import dev.windlass.checker.history.Digest;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.History;
import dev.windlass.checker.history.ReadKind;
import dev.windlass.checker.history.Result;
import dev.windlass.checker.history.Run;
import dev.windlass.checker.traffic.Traffic;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SinkChecksTest {
    /** Windows 1 and 2 have two merges each. A word's digits are a partition, a window, its merges there and its ends. */
    @ParameterizedTest
    @CsvSource({
        "whole,              0111 1111 0221 1201,      true",
        "a merge is missing, 0111 1101 0221 1201,      false",
        "a merge twice,      0121 1111 0221 1201,      false",
        "an end is missing,  0111 1111 0221,           false",
        "an end twice,       0111 1111 0221 0201,      false",
        "not ended,          0110 1111 0221 1201,      false",
        "out of order,       0221 0111 1111 1201,      false",
        "the sink is stuck,  0111 1111,                false"
    })
    void onlyEachWindowOnceWholeAndInOrderPasses(String name, String runs, boolean passes) {
        List<Event> events = new ArrayList<>(List.of(new Event.SinkRead(2)));
        for (long window = 1; window <= 2; window++) {
            events.add(new Event.Read(
                    ReadKind.MERGES, new Call(0, 0, 0), window, window, new Result.Export(new Digest(2, 2))));
        }
        for (String run : runs.split(" ", -1)) {
            int[] digits = run.chars().map(digit -> digit - '0').toArray();
            events.add(new Event.Sunk(digits[0], digits[1], new Digest(digits[2], digits[2]), digits[3] == 1));
        }
        var violations = new Violations();

        new SinkChecks(violations)
                .check(new History(new Run(new Traffic(1, 1_000, 0), Run.Clock.KAFKA, List.of(), Set.of()), events));

        assertThat(violations.count() == 0).as(name).isEqualTo(passes);
    }
}
