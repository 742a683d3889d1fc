package dev.windlass.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long chain is exact on real node processes, in few supersteps, whatever the order of its ids. */
@Timeout(600)
class ChainsIT {
    @TempDir
    Path scratch;

    @ParameterizedTest
    @ValueSource(strings = {"chain-ascending", "chain-descending", "chain-shuffled"})
    void aChainOf200000TakesAtMost64Supersteps(String workload) throws Exception {
        String report = Bench.run(
                scratch, "manual --nodes 3 --job contraction --windows 1 --links 199999 --workload " + workload);

        assertThat(report).containsPattern("199,999 +200,000 +1 ");
        assertThat(Pattern.compile("supersteps: median \\d+, worst (\\d+)")
                        .matcher(report)
                        .results()
                        .map(worst -> Integer.parseInt(worst.group(1))))
                .singleElement()
                .satisfies(supersteps -> assertThat(supersteps).isLessThanOrEqualTo(64));
    }
}
