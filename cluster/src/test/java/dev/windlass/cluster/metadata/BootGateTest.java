package dev.windlass.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.disk.Mark;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class BootGateTest {
    private final Counter counter = new Counter();

    @TempDir
    Path root;

    @Test
    void withoutTheGateOneOldDiskLosesConfirmedWrites() throws Exception {
        try (Voters voters = new Voters(root, 3)) {
            leaveTheOnlySoundCopyOnVoterTwo(voters, Damage.ROLLED_BACK);
            voters.startWithoutGate(0, 1);
            voters.awaitServing(0, 1);
            assertThatThrownBy(() -> counter.advance(voters.client(0), 1))
                    .hasMessageContaining("a confirmed write was lost");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aBadDiskAndALaggardWaitForTheSoundCopy(Damage damage) throws Exception {
        try (Voters voters = new Voters(root, 3)) {
            leaveTheOnlySoundCopyOnVoterTwo(voters, damage);
            voters.start(0, 1);
            Thread.sleep(500);
            assertThat(voters.passedGate(0) || voters.passedGate(1)).isFalse();
            voters.start(2);
            voters.awaitServing(voters.all());
            voters.stop(2);
            counter.advance(voters.client(0), 1);
        }
    }

    @Test
    void fiveVotersRecoverFromAnOldDiskWhileAnotherIsDown() throws Exception {
        try (Voters voters = new Voters(root, 5)) {
            voters.start(voters.all());
            voters.awaitServing(voters.all());
            voters.stop(0, 1, 2);
            Damage.backUp(voters.disk(2));
            voters.startWithoutGate(1, 2);
            voters.awaitServing(1, 2);
            voters.stop(1);
            counter.advance(voters.client(2), 10);
            voters.stop(2, 3, 4);
            Damage.ROLLED_BACK.applyTo(voters.disk(2), new Random(1));

            voters.start(0, 1, 2);
            Thread.sleep(500);
            assertThat(voters.passedGate(2)).isFalse();
            voters.start(3);
            Files.createFile(voters.disk(2).resolve("start-without-node-4"));
            counter.advance(voters.client(0), 1);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"WIPED", "ROLLED_BACK"})
    void twoBadDisksAndTwoLaggardsWaitForTheSoundCopy(Damage second) throws Exception {
        try (Voters voters = new Voters(root, 5)) {
            voters.start(voters.all());
            voters.awaitServing(voters.all());
            counter.advance(voters.client(0), 1);
            voters.stop(voters.all());
            Damage.backUp(voters.disk(0));
            Damage.backUp(voters.disk(2));
            voters.startWithoutGate(0, 2, 3);
            counter.advance(voters.client(3), 10);
            voters.stop(0, 2, 3);
            Damage.ROLLED_BACK.applyTo(voters.disk(2), new Random(1));
            second.applyTo(voters.disk(0), new Random(1));

            voters.start(0, 1, 2, 4);
            Thread.sleep(4_000);
            assertThat(IntStream.of(0, 1, 2, 4)).noneMatch(voters::passedGate);

            voters.start(3);
            counter.advance(voters.client(0), 1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void theOperatorsWordOnOneVoterStartsAMajorityOnce(int present) throws Exception {
        try (Voters voters = new Voters(root, 5)) {
            voters.start(voters.all());
            voters.awaitServing(voters.all());
            counter.advance(voters.client(0), 3);
            voters.stop(voters.all());
            NodeConfig[] configs =
                    IntStream.range(0, present).mapToObj(voters::config).toArray(NodeConfig[]::new);
            List<String> files = IntStream.range(present, 5)
                    .mapToObj(absent -> "metadata/start-without-node-" + absent)
                    .toList();

            voters.start(configs);
            Voters.await(
                    "the remedy",
                    () -> configs[1]
                            .known()
                            .votersWait()
                            .orElse("")
                            .contains("'touch " + String.join(" ", files) + "'"));
            for (String file : files) {
                Files.createFile(configs[1].dataDir().resolve(file));
            }

            voters.awaitServing(IntStream.range(0, present).toArray());
            counter.advance(voters.client(0), 1);
            Voters.await(
                    "the word to be spent",
                    () -> new OperatorsWord(voters.disk(1)).excused().isEmpty());
            voters.start(4);
            voters.awaitServing(4);
            counter.advance(voters.client(4), 1);
        }
    }

    @Test
    void aWordIsNotKeptForALaterStart() throws Exception {
        try (Voters voters = new Voters(root, 4)) {
            voters.start(voters.all());
            voters.awaitServing(voters.all());
            counter.advance(voters.client(0), 3);
            Thread.sleep(500);
            Path word = Files.createFile(voters.disk(0).resolve("start-without-node-3"));
            Voters.await("a running voter to delete the word", () -> Files.notExists(word));

            voters.stop(voters.all());
            Files.createFile(word);
            voters.start(0, 1, 2);
            Voters.await("a starting voter to delete the word", () -> Files.notExists(word));
            assertThat(IntStream.of(0, 1, 2)).noneMatch(voters::passedGate);
        }
    }

    /** A failed write in ZooKeeper's start would end the node. These two are the drafts of all that it writes there. */
    @Test
    void aServerStartsOnADiskThatHasFilledSinceTheGate() throws Exception {
        try (Voters voters = new Voters(root, 3)) {
            NodeConfig config = voters.config(0);
            History history = History.of(config);
            history.restart(history.load(), 0);
            for (String draft : List.of("currentEpoch.tmp", "acceptedEpoch.tmp")) {
                Files.createDirectory(History.directoryIn(history.root()).resolve(draft));
            }
            ZooKeeperSettings.applyToProcess();

            EmbeddedServer server =
                    EmbeddedServer.start(config, config.known().list().electorate(), history);

            assertThat(server.isAlive()).isTrue();
            server.shutdown();
        }
    }

    @Test
    void aVoterOutlastsAnyNumberOfWritesThatFailJustAfterItFoundRoom() throws Exception {
        try (Voters voters = new Voters(root, 1)) {
            Path obstacle =
                    Files.createDirectories(History.directoryIn(voters.disk(0)).resolve("draft-snapshot"));
            voters.start(0);
            Thread.sleep(4_000);
            Files.delete(obstacle);

            voters.awaitServing(0);
            counter.advance(voters.client(0), 1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void everySizeStartsInAnyOrderAndResumes(int size) throws Exception {
        try (Voters voters = new Voters(root, size)) {
            voters.start(voters.all());
            counter.advance(voters.client(0), 3);
            voters.stop(voters.all());
            for (int voter = size - 1; voter >= 0; voter--) {
                voters.start(voter);
                Thread.sleep(200);
            }
            voters.awaitServing(voters.all());
            counter.advance(voters.client(0), 1);
        }
    }

    @Test
    void emptyVotersLeaveTimeToBeToldOfTheirClusterBeforeTheyBeginOne() throws Exception {
        try (Voters voters = new Voters(root, 3)) {
            voters.start(1, 2);
            Thread.sleep(2_000);
            long startNanos = System.nanoTime();

            voters.start(0);
            Voters.await("voter 0 to pass the gate", () -> voters.passedGate(0));

            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(2));
        }
    }

    @Test
    void aStoppedVoterHasFreedItsPorts() throws Exception {
        try (Voters voters = new Voters(root, 1)) {
            for (int run = 0; run < 10; run++) {
                Voter voter = Voter.start(voters.config(0));
                voters.awaitServing(0);
                voter.close();
                for (Port port : Port.values()) {
                    voters.config(0).listen(port).close();
                }
            }
        }
    }

    @Test
    void aLoneVoterRefusesToRunOnADamagedDisk() throws Exception {
        try (Voters voters = new Voters(root, 1)) {
            voters.start(0);
            counter.advance(voters.client(0), 10);
            voters.stop(0);
            Damage.LOGS_TRUNCATED.applyTo(voters.disk(0), new Random(1));
            assertThatIOException()
                    .isThrownBy(() -> Voter.start(voters.config(0)))
                    .withMessageContaining("no other voter has a whole copy");
        }
    }

    @Test
    void aLoneVoterSeesDamageThatAPowerCutHasLeftUnmarked() throws Exception {
        try (Voters voters = new Voters(root, 1)) {
            voters.start(0);
            counter.advance(voters.client(0), 10);
            voters.stop(0);
            Mark reached = new Mark(voters.disk(0), "reached");
            reached.load();
            reached.set(1);
            Damage.LOGS_FLIPPED.applyTo(voters.disk(0), new Random(1));

            assertThatIOException()
                    .isThrownBy(() -> Voter.start(voters.config(0)).close())
                    .withMessageContaining("no other voter has a whole copy");
        }
    }

    @Test
    void aLoneVoterRefusesAnOldCopyOfItsMetadata() throws Exception {
        try (Voters voters = new Voters(root, 1)) {
            voters.start(0);
            counter.advance(voters.client(0), 1);
            voters.stop(0);
            Damage.backUp(voters.disk(0));
            voters.start(0);
            counter.advance(voters.client(0), 1);
            voters.stop(0);
            Damage.ROLLED_BACK.applyTo(voters.disk(0), new Random(1));

            assertThatIOException()
                    .isThrownBy(() -> Voter.start(voters.config(0)).close())
                    .withMessageContainingAll("is old", "delete", "metadata-reached");
        }
    }

    /** After a power cut the mark of how far the log had reached may be behind, so it proves nothing here. */
    @Test
    void aLoneVoterDoesNotReplaceALogThatItCannotRead() throws Exception {
        try (Voters voters = new Voters(root, 1)) {
            voters.start(0);
            counter.advance(voters.client(0), 10);
            voters.stop(0);
            Mark reached = new Mark(voters.disk(0), "reached");
            reached.load();
            reached.set(1);
            Path log = new History(voters.disk(0)).parts().getFirst();
            Path hidden = Files.move(log, root.resolve("hidden"));
            Files.createDirectory(log);

            assertThatIOException()
                    .isThrownBy(() -> Voter.start(voters.config(0)).close())
                    .withMessageContaining("no other voter has a whole copy");

            Files.delete(log);
            Files.move(hidden, log);
            voters.start(0);
            counter.advance(voters.client(0), 1);
        }
    }

    @Test
    void aVoterThatPromisedALaterEpochCanRejoin() throws Exception {
        try (Voters voters = new Voters(root, 3)) {
            voters.start(voters.all());
            voters.awaitServing(voters.all());
            int follower = (voters.leader() + 1) % 3;
            counter.advance(voters.client(follower), 3);
            voters.stop(follower);
            History history = new History(voters.disk(follower));
            history.load();
            history.promise(7);
            voters.start(follower);
            voters.awaitServing(follower);
            counter.advance(voters.client(follower), 1);
        }
    }

    @Test
    void aDiskThatIsWipedUnderARunningVoterIsFilledAgain() throws Exception {
        try (Voters voters = new Voters(root, 3)) {
            voters.start(voters.all());
            voters.awaitServing(voters.all());
            counter.advance(voters.client(1), 3);
            Files.move(voters.disk(0), root.resolve("lost"));
            counter.advance(voters.client(1), 3);
            Voters.await("a new history", () -> Files.exists(voters.disk(0)));
            voters.awaitServing(0);
            voters.stop(2);
            counter.advance(voters.client(0), 1);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"SNAPSHOT_FLIPPED", "LOGS_TRUNCATED"})
    void aRunningVoterFindsDamageInItsFilesAndWritesThemAnew(Damage damage) throws Exception {
        try (Voters voters = new Voters(root, 1)) {
            voters.start(0);
            counter.advance(voters.client(0), 10);
            long written = Image.read(voters.disk(0)).position();

            damage.applyTo(voters.disk(0), new Random(1));
            assertThat(Image.read(voters.disk(0)).position()).isLessThan(written);

            Voters.await(
                    "a new epoch",
                    () -> new History(voters.disk(0))
                            .parts().stream()
                                    .anyMatch(part ->
                                            part.getFileName().toString().startsWith("snapshot.2")));
            voters.awaitServing(0);
            voters.stop(0);
            voters.start(0);
            counter.advance(voters.client(0), 1);
        }
    }

    /** Voter 0 misses ten writes, and voter 1, which confirmed them, then suffers the damage. All end up stopped. */
    private void leaveTheOnlySoundCopyOnVoterTwo(Voters voters, Damage damage) throws Exception {
        voters.start(voters.all());
        voters.awaitServing(voters.all());
        counter.advance(voters.client(1), 10);
        voters.stop(0, 1);
        Damage.backUp(voters.disk(1));
        voters.startWithoutGate(1);
        counter.advance(voters.client(1), 10);
        voters.stop(1, 2);
        damage.applyTo(voters.disk(1), new Random(1));
    }
}
