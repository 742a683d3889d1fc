package dev.windlass.engine.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Rows;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs the records of two releases against each other. */
@SuppressWarnings("SameNameButDifferent") // Each release has its own.
class BindingTest {
    static final Schema SAMPLES = Schema.load(BindingTest.class, "samples.binpb");

    private static final Binding<Old.Sample> OLD = Binding.of(Old.Sample.class, SAMPLES.message("Before"));
    private static final Binding<New.Sample> NEW = Binding.of(New.Sample.class, SAMPLES.message("After"));

    interface Old {
        enum Colour {
            GREY,
            RED
        }

        sealed interface Choice {}

        record Point(int x) implements Choice {}

        record Sample(long count, String name, Colour colour, Choice choice, int dropped) {}
    }

    /** Everything is in another order, too. */
    interface New {
        enum Colour {
            BLUE,
            RED,
            GREY
        }

        sealed interface Choice {}

        record Nowhere() implements Choice {}

        record Point(int x) implements Choice {}

        record Sample(
                Rows rows,
                long[] numbers,
                List<Point> points,
                Point point,
                Long maybe,
                long hash,
                int checksum,
                boolean flag,
                Choice choice,
                Colour colour,
                String name,
                long total) {}

        record Renamed(Choice choice, Colour colour, String name, long total) {}
    }

    @Test
    void renamingAndReorderingChangeNoByte() {
        byte[] before = encode(OLD, new Old.Sample(-3, "é", Old.Colour.RED, new Old.Point(4), 0));
        byte[] after = encode(
                Binding.of(New.Renamed.class, SAMPLES.message("After")),
                new New.Renamed(new New.Point(4), New.Colour.RED, "é", -3));

        assertThat(HexFormat.of().formatHex(before)).isEqualTo("08051202c3a9180122040a020808");
        assertThat(after).isEqualTo(before);
    }

    @Test
    void anOldReaderPassesOverWhatWasAdded() {
        assertThat(OLD.decode(encode(NEW, filled(new New.Point(4))), 0))
                .isEqualTo(new Old.Sample(7, "seven", Old.Colour.GREY, new Old.Point(4), 0));
    }

    @Test
    void aNewReaderFindsWhatWasAddedEmpty() {
        New.Sample read = NEW.decode(encode(OLD, new Old.Sample(7, "seven", Old.Colour.RED, null, 9)), 0);

        assertThat(read)
                .usingRecursiveComparison()
                .isEqualTo(new New.Sample(
                        new Rows(1),
                        new long[0],
                        List.of(),
                        new New.Point(0),
                        null,
                        0,
                        0,
                        false,
                        null,
                        New.Colour.RED,
                        "seven",
                        7));
    }

    @Test
    void anOptionalZeroIsNotNull() {
        assertThat(NEW.decode(encode(NEW, filled(null)), 0).maybe()).isZero();
    }

    @Test
    void anUnknownChoiceIsNeverDroppedInSilence() {
        byte[] bytes = encode(NEW, filled(new New.Nowhere()));

        assertThatThrownBy(() -> OLD.decode(bytes, 0)).isInstanceOf(UnknownCaseException.class);
    }

    @Test
    void bytesThatEndInsideAFieldAreRefused() {
        byte[] bytes = encode(NEW, filled(null));

        assertThatIllegalArgumentException().isThrownBy(() -> NEW.decode(Arrays.copyOf(bytes, bytes.length - 1), 0));
    }

    @Test
    void aKnownFieldThatIsOutOfOrderOrOfAnotherTypeIsRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> OLD.decode(HexFormat.of().parseHex("18010802"), 0));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> OLD.decode(HexFormat.of().parseHex("0a00"), 0));
    }

    @Test
    void aComponentWithoutAFieldIsRefusedWithTheLineToAdd() {
        record Gained(long total, int[] slowNodes) {}
        record Widened(long x) {}

        assertThatThrownBy(() -> Binding.of(Gained.class, SAMPLES.message("After")))
                .hasMessageContaining("Add `repeated sint32 slow_nodes = 201;` to After");
        assertThatThrownBy(() -> Binding.of(Widened.class, SAMPLES.message("Point")))
                .hasMessageContaining("does not fit long");
    }

    private static New.Sample filled(New.Choice choice) {
        Rows rows = new Rows(2);
        rows.add(1, Long.MIN_VALUE);
        return new New.Sample(
                rows,
                new long[] {-1, 0},
                List.of(new New.Point(0), new New.Point(1)),
                new New.Point(2),
                0L,
                -5,
                -6,
                true,
                choice,
                New.Colour.BLUE,
                "seven",
                7);
    }

    private static <T> byte[] encode(Binding<T> binding, T value) {
        return binding.measure(value).toBytes(0);
    }
}
