package dev.windlass.text;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DoubtTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "7.0",
                "cust:7.0",
                "eu:cust:101,0",
                "t1:1,000",
                "card:4.11111E+15",
                "cust_101.0",
                "C101.0",
                "card-4.1e+15"
            })
    void aReformattedNumberIsFoundBehindAnyPrefix(String id) {
        assertThat(Doubt.about(id)).contains(Doubt.REFORMATTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"7\r", "card:1\n", "\ufeffcard:1", "card:\u200b1"})
    void anInvisibleCharacterIsFound(String id) {
        assertThat(Doubt.about(id)).contains(Doubt.INVISIBLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "-5",
                "007",
                "a,b",
                "ip:10.1.1.0",
                "ip:192.168.100.200",
                "ip:::ffff:10.100.100.100",
                "Web_2.0",
                "Firefox/120.0",
                "visit:2024-01-31T10:00:00.000",
                "ann.0@example.org",
                "two\nlines"
            })
    void otherIdsRaiseNoDoubt(String id) {
        assertThat(Doubt.about(id)).isEmpty();
    }
}
