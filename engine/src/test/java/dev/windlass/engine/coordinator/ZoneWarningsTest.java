package dev.windlass.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.platform.Zones;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each letter is one node's zone, and a dot stands for none. */
class ZoneWarningsTest {
    @ParameterizedTest
    @ValueSource(strings = {".....", "abcab", "abcabc", "abcde", "aabbcc"})
    void aClusterWithoutZonesOrWithSoundOnesGetsNoWarning(String zones) {
        assertThat(ZoneWarnings.of(lineup(zones), 0, 0)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "aaabbbccc, Zone a holds 3 of the 5 voters",
        "abcabc., Nodes [6] have no zone",
        "abc, Without zone a too few nodes are left",
        "ababab, fewer than three zones",
        "abcabab, from 1 to 3 nodes"
    })
    void aFlawOfTheZonesIsNamed(String zones, String warning) {
        assertThat(ZoneWarnings.of(lineup(zones), 0, 0)).anyMatch(given -> given.contains(warning));
    }

    @Test
    void copiesAndStandbysThatShareAZoneAreCounted() {
        assertThat(ZoneWarnings.of(lineup("abcabc"), 12, 3))
                .satisfiesExactly(
                        copies -> assertThat(copies).startsWith("12 copies"),
                        standbys -> assertThat(standbys).startsWith("3 partitions"));
    }

    private static Lineup lineup(String zones) {
        return Lineup.of(zones.length())
                .withZones(new Zones(IntStream.range(0, zones.length())
                        .filter(node -> zones.charAt(node) != '.')
                        .boxed()
                        .collect(Collectors.toMap(node -> node, node -> zones.substring(node, node + 1)))));
    }
}
