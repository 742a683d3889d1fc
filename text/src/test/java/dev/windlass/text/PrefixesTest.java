package dev.windlass.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrefixesTest {
    @ParameterizedTest
    @ValueSource(strings = {"", "card:", "type=card/", "card #", "old card ", "#", "card|", "card,"})
    void takesOnePrefix(String prefix) {
        assertThat(Prefixes.requireOne("--id-prefix", prefix)).isEqualTo(prefix);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a:,dst=b:", "a:,b:", "a: dst=b:", "a:;dst=b:", "a: # cards"})
    void refusesMore(String prefix) {
        assertThatThrownBy(() -> Prefixes.requireOne("--id-prefix", prefix)).hasMessageContaining("--id-prefix");
    }
}
