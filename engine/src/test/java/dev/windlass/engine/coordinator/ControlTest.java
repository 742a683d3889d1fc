package dev.windlass.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.Shape;
import dev.windlass.engine.state.Version;
import dev.windlass.engine.wire.StoredFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class ControlTest {
    private static final Attachment.Cut CUT = new Attachment.Cut(1, 0, 12);
    private static final Shape SHAPE = new Shape(8, 1_000, 3, List.of());
    private static final Control.PlanFormat2 OLD_PLAN =
            new Control.PlanFormat2(3, SHAPE, List.of(), new int[0], new long[0], false, 41, null);

    @Test
    void aLoopThatTheFirstReleaseSavedIsNotResumed() {
        Watermark watermark = new Watermark(ClockMode.MANUAL, 1, List.of());
        byte[] stored = new StoredFormat<>("control record", Control.Format1.class, 1)
                .encode(new Control.Format1(7, 0, 0, OLD_PLAN, watermark, History.EMPTY, CUT));

        Control control = Control.FORMAT.decode(stored);

        assertThat(control.cut()).isNull();
        assertThat(control.term()).isEqualTo(7);
        assertThat(control.watermark()).isEqualTo(watermark);
    }

    @Test
    void aLoopIsNotResumedByAJobThatHasGainedAnArchive() {
        Control saved = Control.initial(SHAPE, ClockMode.MANUAL).withCut(CUT);
        Shape gained = new Shape(8, 1_000, 3, List.of("log[1]"));

        assertThat(saved.withShape(SHAPE).cut()).isEqualTo(CUT);
        assertThat(saved.withShape(gained).cut()).isNull();
        assertThat(saved.withShape(gained).plan().shape()).isEqualTo(gained);
    }

    @Test
    void aRecordOfFormat2KeepsItsLoopAndTakesItsLastWindowToHaveHadInput() {
        History history = History.EMPTY.with(new Commit(0, 41, 0, 0, List.of(), 0, 0, 0));
        Watermark watermark = new Watermark(ClockMode.MANUAL, 42, List.of());
        byte[] stored = new StoredFormat<>("control record", Control.Format2.class, 2)
                .encode(new Control.Format2(7, 0, 0, 0, OLD_PLAN, watermark, history, CUT, Holds.NONE, null));

        Control control = Control.FORMAT.decode(stored);

        assertThat(control.cut()).isEqualTo(CUT);
        assertThat(control.lastWithInput()).isEqualTo(41);
        assertThat(control.plan().base()).isEqualTo(Version.endOf(41));
        assertThat(control.base()).isEqualTo(Version.endOf(41));
    }

    @Test
    void aLoopThatThisReleaseSavedIs() {
        byte[] stored =
                Control.FORMAT.encode(Control.initial(SHAPE, ClockMode.MANUAL).withCut(CUT));

        assertThat(Control.FORMAT.decode(stored).cut()).isEqualTo(CUT);
    }
}
