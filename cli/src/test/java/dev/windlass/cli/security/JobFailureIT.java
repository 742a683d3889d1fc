package dev.windlass.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The text of a job's failure may name an account, so seeing it is a read. */
class JobFailureIT {
    private static final String CAUSE = "superstep";

    @Test
    void onlyAReaderIsShownWhyTheJobFailedAndThatIsRecorded(@TempDir Path directory) throws IOException {
        try (RunningCluster cluster = RunningCluster.create(
                directory, 1, "--secure", "--clock", "manual", "--job", "propagation", "--max-supersteps", "1")) {
            Caller sender = holderOf(cluster, "ingest");
            Caller reader = holderOf(cluster, "read");
            cluster.send(0, "chain", "1,2,0\n2,3,0\n3,4,0\n4,5,0\n");
            cluster.ask(0, node -> node.post("/v1/watermark", "{\"time\": 60000}"))
                    .text();
            RunningCluster.await(
                    "the failure", () -> sender.get("/v1/status").json().hasNonNull("job_failure"));

            assertThat(sender.get("/v1/status").text())
                    .contains("The job has failed")
                    .doesNotContain(CAUSE);
            assertThat(reader.get("/v1/status").text()).contains(CAUSE);
            assertThat(directory.resolve("data/node-0/audit/read.jsonl"))
                    .content()
                    .containsPattern("first-read.*/v1/status")
                    .doesNotContain("first-ingest");

            cluster.ask(0, node -> node.post("/v1/job/cancel", "{}")).text();
            assertThat(sender.get("/v1/status").text()).contains("cancelled").doesNotContain(CAUSE);
        }
    }

    private static Caller holderOf(RunningCluster cluster, String role) throws IOException {
        return cluster.node(0)
                .as(Files.readString(cluster.directory().resolve("data/credentials/" + role + ".token"))
                        .strip());
    }
}
