package dev.windlass.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.protocol.Shape;
import dev.windlass.engine.released.ReleasedSamples;
import dev.windlass.engine.state.Version;
import java.util.List;
import org.junit.jupiter.api.Test;

class ControlTest {
    private static final Attachment.Cut CUT = new Attachment.Cut(1, 0, 12);
    private static final Shape SHAPE = new Shape(8, 1_000, 3, List.of());

    @Test
    void aLoopThatTheFirstReleaseSavedIsNotResumed() {
        Control control = Control.FORMAT.decode(ReleasedSamples.stored("Control", 1));

        assertThat(control.cut()).isNull();
        assertThat(control.term()).isEqualTo(1);
        assertThat(control.watermark())
                .isEqualTo(new Watermark(ClockMode.MANUAL, 20, List.of(new Watermark.Closing(21, 22, 23, 0))));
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
        Control control = Control.FORMAT.decode(ReleasedSamples.stored("Control", 2));

        assertThat(control.cut()).isEqualTo(new Attachment.Cut(36, 37, 38));
        assertThat(control.passes()).isEqualTo(Passes.NONE);
        assertThat(control.results().lastWithInput())
                .isEqualTo(control.published())
                .isEqualTo(28);
        assertThat(control.plan().base()).isEqualTo(Version.endOf(17));
        assertThat(control.withOrigin(null).base()).isEqualTo(Version.endOf(28));
    }

    @Test
    void aPlanKeepsExactlyThePassesThatTheCommitsHold() {
        Control released =
                Control.FORMAT.decode(ReleasedSamples.stored("Control", 2)).withOrigin(null);
        Version lastPass = new Version(released.published() - 3, 2);
        History history = History.EMPTY.with(released.history().latest().orElseThrow(), lastPass);
        byte[] stored = Control.FORMAT.encode(released.withHistory(history));

        assertThat(Control.FORMAT.decode(stored).base()).isEqualTo(lastPass);
    }

    @Test
    void aLoopThatThisReleaseSavedIs() {
        byte[] stored =
                Control.FORMAT.encode(Control.initial(SHAPE, ClockMode.MANUAL).withCut(CUT));

        assertThat(Control.FORMAT.decode(stored).cut()).isEqualTo(CUT);
    }
}
