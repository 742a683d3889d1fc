package dev.windlass.components.link;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.windlass.api.Rows;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccountIdTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 7, -1, 10, Long.MAX_VALUE, Long.MIN_VALUE})
    void plainDecimalIsTheInteger(long value) {
        assertThat(AccountId.parse(Long.toString(value))).isEqualTo(AccountId.of(value));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"007", "+7", "-0", "-07", "-", "7 ", "7.0", "٧", "9223372036854775808", "-9223372036854775809"})
    void anyOtherSpellingIsText(String spelling) {
        AccountId id = AccountId.parse(spelling);

        assertThat(id.isInteger()).isFalse();
        assertThat(id).hasToString(spelling);
    }

    @Test
    void integersComeFirstByValueAndThenTextsByBytes() {
        List<AccountId> ids = Stream.of("-9223372036854775808", "-1", "9", "10", "+1", "007", "a", "ab", "ｚ", "😀")
                .map(AccountId::parse)
                .toList();

        assertThat(ids.reversed().stream().sorted()).containsExactlyElementsOf(ids);
    }

    @Test
    void refusesIdsThatAreEmptyTooLongOrNotUnicode() {
        assertThat(AccountId.parse("é".repeat(64))).hasToString("é".repeat(64));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> AccountId.parse(""))
                .withMessageContaining("empty");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> AccountId.parse("é".repeat(64) + "x"))
                .withMessageContaining("129 bytes");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> AccountId.parse("a\uD800"))
                .withMessageContaining("Unicode");
    }

    @Test
    void linksReadBackAsTheyWereWritten() {
        String longest = "x".repeat(AccountId.MAX_BYTES);
        Rows rows = new Rows(LinkRows.WIDTH);
        LinkRows.add(rows, 1, -2, 5);
        LinkRows.add(rows, "7007card".getBytes(UTF_8), 0, 1, 1, 3, 6, 4, 4);
        LinkRows.add(rows, "12".getBytes(UTF_8), 0, 1, 1, 1, 7, 0, 0);
        Link texts = new Link(AccountId.parse(longest), AccountId.parse("é"), 8, "");
        Link.FORMAT.write(texts, rows);

        assertThat(Link.FORMAT.read(rows, 0)).isEqualTo(new Link(AccountId.of(1), AccountId.of(-2), 5, ""));
        assertThat(Link.FORMAT.read(rows, 1)).isEqualTo(new Link(AccountId.of(7), AccountId.parse("007"), 6, "card"));
        assertThat(Link.FORMAT.read(rows, 2)).isEqualTo(new Link(AccountId.of(1), AccountId.of(2), 7, ""));
        assertThat(rows.bytesLength(2)).isZero();
        assertThat(Link.FORMAT.read(rows, 3)).isEqualTo(texts);
    }

    @Test
    void anInvalidLinkAddsNothing() {
        Rows rows = new Rows(LinkRows.WIDTH);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> LinkRows.add(rows, "aé".getBytes(ISO_8859_1), 0, 1, 1, 1, 0, 0, 0))
                .withMessage("dst is not valid UTF-8");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> LinkRows.add(rows, new byte[70], 0, 1, 1, 1, 0, 2, 65))
                .withMessageContaining("kind has 65 bytes");
        assertThat(rows.size()).isZero();
    }
}
