package dev.windlass.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class KindListsTest {
    @Test
    void commasSeparateKindsUnlessTheyAreEscaped() {
        assertThat(KindLists.parse("--kind", List.of("card,device", "a\\,b", "")))
                .containsExactly("card", "device", "a,b", "");
        assertThat(KindLists.parseOne("--kind", "a\\,b")).isEqualTo("a,b");
    }

    @Test
    void whatCanMatchNoLinkIsRefused() {
        assertThatThrownBy(() -> KindLists.parse("--kind", List.of("card, device")))
                .hasMessageContaining("only commas");
        assertThatThrownBy(() -> KindLists.parseOne("--kind", "card,device")).hasMessageContaining("one kind");
    }
}
