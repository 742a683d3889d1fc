package dev.windlass.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.DayOfWeek;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaTest {
    private record Inner(String text, Integer boxed, DayOfWeek day) {}

    private record Everything(
            boolean flag,
            byte tiny,
            short small,
            char letter,
            int number,
            long large,
            float single,
            double real,
            Inner inner,
            String last) {}

    private record Listy(long id, List<String> tags) {}

    private record Endless(Endless next) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void valuesSurviveRowsAndText(long seed) {
        Random random = new Random(seed);
        List<Everything> values = java.util.stream.Stream.generate(() -> random(random))
                .limit(200)
                .toList();
        Schema<Everything> schema = Schema.of(Everything.class);
        Rows rows = new Rows(schema.width());
        values.forEach(value -> schema.write(value, rows));

        Rows parsed = new Rows(schema.width());
        for (int row = 0; row < values.size(); row++) {
            parsed.add();
            for (int field = 0; field < schema.width(); field++) {
                Column column = schema.columns().get(field);
                column.parse(column.get(rows, row, field).toString(), parsed, field);
            }
            assertThat(schema.read(rows, row)).isEqualTo(values.get(row));
            assertThat(schema.read(parsed, row)).isEqualTo(values.get(row));
        }
        assertThat(schema.columns()).extracting(Column::name).contains("flag", "inner.day");
    }

    @Test
    void whatCannotBeStoredIsRefusedByName() {
        assertThatThrownBy(() -> Schema.of(Listy.class)).hasMessageContaining("tags is a List");
        assertThatThrownBy(() -> Schema.of(Endless.class)).hasMessageContaining("nested 16 deep");
        assertThatThrownBy(() -> Schema.of(Inner.class).write(new Inner("", null, DayOfWeek.MONDAY), new Rows(3)))
                .hasMessageContaining("holds null");
        assertThatThrownBy(() -> Schema.of(String.class).write("a\uD83D", new Rows(1)))
                .hasMessageContaining("not valid Unicode");
    }

    @ParameterizedTest
    @CsvSource({"double, 30d", "double, ''", "int, 2147483648", "long, 1.5", "boolean, yes", "char, ab"})
    void textThatIsNoValueIsRefused(Class<?> type, String text) {
        Rows rows = new Rows(1);
        rows.add();
        assertThatThrownBy(() -> new Column("x", type).parse(text, rows, 0))
                .hasMessage("x is not a value of type " + type);
    }

    private static Everything random(Random random) {
        return new Everything(
                random.nextBoolean(),
                (byte) random.nextInt(),
                (short) random.nextInt(),
                (char) random.nextInt(),
                random.nextInt(),
                random.nextLong(),
                Float.intBitsToFloat(random.nextInt()),
                Double.longBitsToDouble(random.nextLong()),
                new Inner(
                        "é\uD83D\uDE00".repeat(random.nextInt(3)),
                        random.nextInt(),
                        DayOfWeek.of(1 + random.nextInt(7))),
                "z".repeat(random.nextInt(3)));
    }
}
