package dev.windlass.cli.run;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.windlass.cli.CommandRun;
import dev.windlass.files.Tally;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the files that earlier releases misread. Each gives its right result, or stops where its case allows that. */
class SharedInputsTest {
    private static final Path INPUTS = Path.of("../../shared/inputs");

    @TestFactory
    Stream<DynamicTest> givesTheRightResultOrStops() {
        return cases().map(expected -> dynamicTest(expected.get("file").asString(), () -> {
            CommandRun run = components(expected, texts(expected.path("options")));

            if (run.exitCode() == 1 && expected.get("may_stop").asBoolean()) {
                assertThat(run.out()).isEmpty();
                assertThat(run.err()).containsPattern(" --[a-z]+|gzip data is damaged");
            } else {
                assertRight(run, expected);
            }
        }));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            r-writetable.txt  | --skip-lines 1     | --skip-lines 1 --src 2 --dst 3
            konect-bip.txt    | --src-prefix       | --src-prefix left:
            two-id-spaces.csv | --dst-prefix       | --src-prefix c: --dst-prefix d:
            tij.txt           | --src and --dst    | --src 2 --dst 3
            mm-real.mtx       | --skip-lines 3     | --skip-lines 3
            index-numhdr.csv  | --src and --dst    | --header --src 2 --dst 3
            backslash-quotes.csv | --backslash-escapes | --backslash-escapes
            pajek.net         | --skip-lines N     | --skip-lines 6
            neo4j-id-groups.csv | --src-prefix     | --src-prefix c:
            cyto.sif          | --src and --dst    | --src 1 --dst 3
            """)
    void theOptionThatTheMessageNamesSettlesIt(String file, String named, String options) {
        JsonNode expected = cases().filter(each -> each.get("file").asString().equals(file))
                .findAny()
                .orElseThrow();

        assertThat(components(expected, List.of()).err()).contains(named);
        assertRight(components(expected, List.of(options.split(" ", -1))), expected);
    }

    private static Stream<JsonNode> cases() {
        assumeTrue(Files.exists(INPUTS));
        return JsonMapper.shared().readTree(INPUTS.resolve("cases.json")).valueStream();
    }

    private static CommandRun components(JsonNode expected, List<String> options) {
        String file = INPUTS.resolve(expected.get("file").asString()).toString();
        return CommandRun.of(
                Stream.concat(Stream.of("components", file), options.stream()).toArray(String[]::new));
    }

    private static void assertRight(CommandRun run, JsonNode expected) {
        assertThat(run.exitCode()).as(run.err()).isIn(0, Tally.SOME_REFUSED);
        Map<String, String> labels = run.out()
                .lines()
                .skip(1)
                .map(row -> row.replace("\"", "").split(",", 2))
                .collect(toMap(row -> row[0], row -> row[1]));
        Collection<Set<String>> rings = labels.keySet().stream()
                .collect(groupingBy(labels::get, toSet()))
                .values();
        if (expected.has("rings")) {
            assertThat(rings)
                    .containsExactlyInAnyOrderElementsOf(expected.get("rings")
                            .valueStream()
                            .map(ring -> Set.copyOf(texts(ring)))
                            .toList());
        } else if (expected.has("ring_sizes")) {
            assertThat(rings.stream().map(Set::size))
                    .containsExactlyInAnyOrderElementsOf(expected.get("ring_sizes")
                            .valueStream()
                            .map(JsonNode::asInt)
                            .toList());
        } else {
            assertThat(expected.has("apart")).as("the command must stop").isTrue();
            expected.get("apart").forEach(pair -> assertThat(rings).noneMatch(ring -> ring.containsAll(texts(pair))));
        }
    }

    private static List<String> texts(JsonNode array) {
        return array.valueStream().map(JsonNode::asString).toList();
    }
}
