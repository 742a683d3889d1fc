package dev.windlass.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KMeansIT {
    @Test
    void kmeansHasACallOfItsOwn(@TempDir Path directory) throws IOException {
        try (RunningCluster cluster =
                RunningCluster.create(directory, 1, "--clock", "manual", "--job", "kmeans", "--param", "k=1")) {
            TutorialIT.send(cluster, "first", Caller.CSV, "time,x,y\n60000,2,4\n60000,4,8");
            cluster.publish(1);

            assertThat(cluster.get(0, "/v1/nearest-centre?x=1&y=-2.5").text())
                    .isEqualToIgnoringNewLines("{\"window\":1,\"centre\":0,\"place\":{\"x\":3.0,\"y\":6.0}}");
            cluster.get(0, "/v1/nearest-centre?x=1&y=1&window=0").problem(404, "No point");
            cluster.get(0, "/v1/nearest-centre?x=1&y=NaN").problem(400, "finite");
            cluster.get(0, "/v1/nearest-centre?x=one&y=1").problem(400, "'x'");
        }
    }

    @Test
    void kmeansDropsTheCentresBeyondALoweredK(@TempDir Path directory) throws IOException {
        RunningCluster five =
                RunningCluster.create(directory, 1, "--clock", "manual", "--job", "kmeans", "--param", "k=5");
        try (five) {
            TutorialIT.send(five, "first", Caller.CSV, "time,x,y\n0,1,1\n0,9,9");
            five.publish(0);
        }

        try (RunningCluster one = five.resume("--param", "k=1")) {
            TutorialIT.send(one, "second", Caller.CSV, "time,x,y\n60000,2,4\n60000,4,8");
            one.publish(1);

            assertThat(one.get(0, "/v1/stores/centres").rowsUnder("key,value.x,value.y"))
                    .containsExactly("0,3.0,6.0");
        }
    }
}
