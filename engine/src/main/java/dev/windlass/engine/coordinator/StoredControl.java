package dev.windlass.engine.coordinator;

import dev.windlass.engine.closing.Delays;
import dev.windlass.engine.protocol.Origin;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Voters;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The {@link Control} record as it is stored. */
record StoredControl(
        long term,
        int coordinator,
        long aliveAt,
        Delays.@Nullable Saved delays,
        Plan plan,
        Watermark watermark,
        History history,
        long lastWithInput,
        Results.Underway underway,
        Holds holds,
        @Nullable Origin origin,
        @Nullable Voters voters,
        @Nullable Replay replay) {
    static StoredControl of(Control control) {
        Office office = control.office();
        OpenWindows open = control.open();
        Results results = control.results();
        return new StoredControl(
                office.term(),
                office.holder(),
                office.aliveAt(),
                open.delays(),
                control.plan(),
                open.watermark(),
                results.history(),
                results.lastWithInput(),
                results.underway(),
                open.holds(),
                control.origin(),
                office.voters(),
                open.replay());
    }

    Control toControl() {
        return new Control(
                new Office(term, coordinator, aliveAt, voters),
                plan,
                new OpenWindows(watermark, delays, holds, Objects.requireNonNullElse(replay, Replay.NOT_BEGUN)),
                new Results(history, lastWithInput, underway),
                origin);
    }
}
