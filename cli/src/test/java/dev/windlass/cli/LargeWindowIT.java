package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** One window's links take more memory than the node's whole heap. */
class LargeWindowIT {
    private static final int LINKS = 6_000_000;
    private static final int SOURCES = 200_000;
    private static final int RINGS = 1_000;
    private static final long WINDOW = 28_000_000;

    @Test
    void aWindowLargerThanTheHeapIsIngestedFromAFile(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("links.csv");
        try (Writer out = Files.newBufferedWriter(file)) {
            out.write("src,dst,time\n");
            for (long link = 0; link < LINKS; link++) {
                long src = link * 7_919 % SOURCES;
                out.write(src + "," + (src + RINGS) + "," + (WINDOW * 60_000 + link % 60_000) + "\n");
            }
        }

        Map<String, String> smallHeap = Map.of("WINDLASS_JAVA_OPTS", "-Xmx128m -XX:ActiveProcessorCount=2");
        try (RunningCluster cluster = RunningCluster.createWith(smallHeap, directory, 1, "--clock", "manual")) {
            String tally = Launch.start(directory, "ingest", file, "--url", "http://127.0.0.1:" + cluster.port())
                    .output();
            JsonNode window = cluster.publish(WINDOW);
            List<String> labels = cluster.get(0, "/v1/labels").rowsUnder("account,label");

            assertThat(tally).contains("0 refused");
            assertThat(window.get("links").asLong()).isEqualTo(LINKS);
            assertThat(labels)
                    .hasSize(SOURCES + RINGS)
                    .allMatch(row -> row.endsWith("," + Long.parseLong(row.substring(0, row.indexOf(','))) % RINGS));
        }
    }
}
