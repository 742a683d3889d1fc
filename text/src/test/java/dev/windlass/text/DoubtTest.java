package dev.windlass.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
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
                "1e10",
                "12E345",
                "0e462097431906509019562988736854",
                "e3b0c44298fc1c15",
                "e3b0c442",
                "two\nlines"
            })
    void otherIdsRaiseNoDoubt(String id) {
        assertThat(Doubt.about(id)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855",
                "email_E3B0C44298FC1C14",
                "0xda39a3ee5e6b4b0d3255bfef95601890afd80709",
                "d41d8cd9-8f00-b204-e980-0998ecf8427e",
                "phone:47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=",
                "1B2M2Y8AsgTpgAmY7PhCfg",
                "37a6259cc0c1dae299a7866489dff0bd"
            })
    void theHashOfAMissingValueIsAPlaceholder(String id) {
        assertThat(Doubt.about(id)).contains(Doubt.HASHED_PLACEHOLDER);
    }

    @Test
    void theQuickTestsClearNoIdThatThePatternsRefuse() {
        List<String> parts = List.of(
                "0", "00", "7", "12", "345", ".", ",", "'", "e", "E", "+", "-", "$", "a", ":", " ", "#", "\177", "\t",
                "\u20ac");
        Random random = new Random(1);
        int refused = 0;
        for (int trial = 0; trial < 300_000; trial++) {
            String id = random.ints(1 + random.nextInt(7), 0, 1 + random.nextInt(parts.size()))
                    .mapToObj(parts::get)
                    .collect(Collectors.joining());
            byte[] amid = ("1." + id + "\0").getBytes(UTF_8);
            Optional<Doubt> expected = Placeholders.include(id) ? Optional.of(Doubt.PLACEHOLDER) : Doubt.byPatterns(id);
            assertThat(Doubt.about(amid, 2, amid.length - 3)).as(id).isEqualTo(expected);
            refused += expected.equals(Optional.of(Doubt.REFORMATTED)) ? 1 : 0;
        }
        assertThat(refused).isGreaterThan(1_000);
    }
}
