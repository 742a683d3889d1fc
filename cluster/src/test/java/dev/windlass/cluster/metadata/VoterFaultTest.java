package dev.windlass.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.windlass.engine.platform.Metadata;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Voters in processes of their own fail while clients race to advance one {@link Counter}. */
@Timeout(240)
class VoterFaultTest {
    private final Counter counter = new Counter();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Future<?>> clients = new ArrayList<>();

    @TempDir
    Path root;

    @AfterEach
    void stopClients() {
        threads.shutdownNow();
        counter.assertThatRefusedWritesChangedNothing();
    }

    @Test
    void noConfirmedWriteIsLostWhileVotersFailUnderLoad() throws Exception {
        Random random = new Random(1);
        try (Voters voters = new Voters(root, 5)) {
            startUnderLoad(voters);
            for (int offset = 0; offset < 2; offset++) {
                int paused = (voters.leader() + offset) % 5;
                voters.signal(paused, "STOP");
                awaitProgress();
                voters.signal(paused, "CONT");
                voters.awaitServing(voters.all());
            }

            voters.stop(voters.all());
            for (int voter : voters.all()) {
                Damage.backUp(voters.disk(voter));
            }
            voters.startProcesses(voters.all());
            voters.awaitServing(voters.all());
            awaitProgress();

            for (Damage damage : List.of(Damage.ROLLED_BACK, Damage.WIPED, Damage.LOGS_FLIPPED)) {
                int leader = voters.leader();
                int other = (leader + 1 + random.nextInt(4)) % 5;
                voters.stop(leader, other);
                damage.applyTo(voters.disk(leader), random);
                voters.startProcesses(leader);
                voters.awaitServing(leader);
                awaitProgress();
                voters.startProcesses(other);
                voters.awaitServing(voters.all());
            }
            awaitProgress();
        }
    }

    @Test
    void votersWhoseDisksRefuseWritesCarryOnOnceThereIsRoom() throws Exception {
        assumeTrue(Files.isExecutable(Path.of("/usr/bin/prlimit")));
        try (Voters voters = new Voters(root, 3)) {
            startUnderLoad(voters);
            int leader = voters.leader();
            limitFileSize(voters, leader, "0");
            Voters.await("the leader to resign", () -> voters.role(leader).isEmpty());
            awaitProgress();

            for (int voter : voters.all()) {
                limitFileSize(voters, voter, "0");
            }
            Thread.sleep(1_000);
            int stuckAt = counter.newestSeen();
            Thread.sleep(3_000);
            assertThat(counter.newestSeen()).isEqualTo(stuckAt);

            for (int voter : voters.all()) {
                limitFileSize(voters, voter, "unlimited");
            }
            voters.awaitServing(voters.all());
            awaitProgress();
        }
    }

    /** Each stop is longer than a silent leader is usually borne with. The first few may cost one, until the voters have learnt. */
    @Test
    void votersThatAreAllStarvedKeepOneLeaderAndReplaceASilentOneLater() throws Exception {
        try (Voters voters = new Voters(root, 3)) {
            startUnderLoad(voters);
            int turnsSurvived = 0;
            for (int turns = 0; turnsSurvived < 2; turns++) {
                assertThat(turns).as("the turns until one leader lasts").isLessThan(12);
                long epoch = voters.epoch();
                int written = counter.newestSeen();
                stopEachInTurn(voters);
                turnsSurvived = voters.epoch() == epoch && counter.newestSeen() > written ? turnsSurvived + 1 : 0;
            }

            voters.signal(voters.leader(), "STOP");
            awaitProgress();
        }
    }

    @Test
    void aVotersClientReturnsToItsOwnServer() throws Exception {
        try (Voters voters = new Voters(root, 3);
                Sessions sessions = new Sessions(voters.config(0), new Strain(1, () -> 1))) {
            voters.startProcesses(voters.all());
            voters.awaitServing(voters.all());
            voters.stop(0);
            assertThat(voterOf(sessions)).isNotZero();

            voters.startProcesses(0);

            Voters.await("a session with voter 0", () -> voterOf(sessions) == 0);
        }
    }

    private static void stopEachInTurn(Voters voters) throws Exception {
        for (int voter : voters.all()) {
            voters.signal(voter, "STOP");
            Thread.sleep(2_500);
            voters.signal(voter, "CONT");
            Thread.sleep(300);
        }
    }

    private static int voterOf(Sessions sessions) throws Exception {
        CompletableFuture<Integer> voter = new CompletableFuture<>();
        sessions.acquire(voter, session -> voter.complete(session.voter()));
        return voter.get();
    }

    private void startUnderLoad(Voters voters) throws Exception {
        voters.startProcesses(voters.all());
        voters.awaitServing(voters.all());
        for (int voter : voters.all()) {
            Metadata client = voters.client(voter);
            clients.add(threads.submit(() -> {
                while (true) {
                    counter.tryToAdvance(client);
                    Thread.sleep(5);
                }
            }));
        }
        awaitProgress();
    }

    private void awaitProgress() throws Exception {
        int target = counter.newestSeen() + 20;
        Voters.await("confirmed writes", () -> {
            for (Future<?> client : clients) {
                if (client.isDone()) {
                    client.get();
                }
            }
            return counter.newestSeen() >= target;
        });
    }

    private static void limitFileSize(Voters voters, int voter, String bytes) throws Exception {
        Voters.run("/usr/bin/prlimit", "--pid", "" + voters.pid(voter), "--fsize=" + bytes + ":");
    }
}
