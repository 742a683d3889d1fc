package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller.Answer;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What real nodes tell a sender about where its batches are stored. */
class KeyOwnersIT {
    private static final String FEW_LINKS = "1,2,5\n";
    private static final String MANY_LINKS = FEW_LINKS.repeat(20_000);

    @Test
    void theRepliesToSmallAndLargeBatchesNameEachPartitionOnce(@TempDir Path folder) throws IOException {
        try (RunningCluster cluster = RunningCluster.create(folder, 2, "--clock", "manual", "--partitions", "4")) {
            for (String links : List.of(FEW_LINKS, MANY_LINKS)) {
                RunningCluster.await(
                        "both nodes to name their partitions",
                        () -> Stream.of(0, 1)
                                .flatMap(node -> partitionsOf(cluster, node, links))
                                .sorted()
                                .toList()
                                .equals(List.of("0", "1", "2", "3")));
            }
        }
    }

    private static Stream<String> partitionsOf(RunningCluster cluster, int node, String links) {
        Answer answer = cluster.ask(node, caller -> caller.csv("key-" + links.length(), links));
        assertThat(answer.status()).isEqualTo(200);
        return answer.response().headers().firstValue("Windlass-Partitions").stream()
                .flatMap(header -> {
                    assertThat(header).endsWith("/4");
                    return Stream.of(header.replace("/4", "").split(",", -1));
                });
    }
}
