package dev.windlass.cluster.metadata;

import dev.windlass.cluster.Electorate;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.OtherClusterException;
import dev.windlass.cluster.OutOfStepException;
import dev.windlass.cluster.RareLog;
import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.cluster.metadata.Answers.Answer;
import dev.windlass.engine.platform.Crowding;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a voter from starting until its {@link History} has every write that it may ever have helped to confirm,
 * copying a peer's if need be. Positions (ZooKeeper's transaction ids) order only the histories of one cluster, so a
 * voter of another is neither counted nor copied.
 */
final class BootGate {
    private static final Logger LOG = LoggerFactory.getLogger(BootGate.class);
    private static final long RETRY_MILLIS = 100;
    private static final String A_COPY = "a copy of the cluster that has run on by itself";
    private static final String RESUME_OR_BEGIN =
            "To resume that cluster, put back the data directories of most of its voters."
                    + " To begin a new one, empty those of all nodes";

    private final RareLog progress = RareLog.afterAWhile(LOG);
    private final RareLog strangers = new RareLog(LOG);
    private final NodeConfig config;
    private final Electorate electorate;
    private final History history;

    BootGate(NodeConfig config, Electorate electorate, History history) {
        this.electorate = electorate;
        this.config = config;
        this.history = history;
    }

    /**
     * Waits for enough voters, and leaves the history ready for ZooKeeper. {@code own} is what it holds now. Returns false
     * if the voters have changed meanwhile.
     */
    boolean pass(Image own) throws IOException, InterruptedException {
        boolean afterBarrier = false;
        OptionalInt leftOver = OptionalInt.empty();
        while (config.ownElectorate().equals(Optional.of(electorate))) {
            Answers answers = askOthers();
            Optional<UUID> cluster = config.identity().get().or(answers::prevailingCluster);
            if (IdentityRecord.isMissingFrom(own.tree(), cluster)) {
                // Treat this history as empty. It ends before the cluster began, or is that of a cluster which never
                // stored anything.
                history.disown();
            }
            Forks kin = withoutForks(answers.standingsIn(cluster));
            Poll poll = poll(kin.answers(), afterBarrier);
            if (!kin.divided().isEmpty()) {
                progress.warn("Node %d cannot tell which history to take. Some of nodes %s have directories from %s"
                        .formatted(config.id(), kin.divided(), A_COPY));
            } else if (cluster.isEmpty() && answers.areDivided()) {
                progress.warn("Node " + config.id() + " cannot tell which cluster to join: the other voters' data"
                        + " directories belong to different ones");
            } else if (cluster.isEmpty() && leftOver.stream().anyMatch(poll.silentVoters()::contains)) {
                progress.warn("Node %d begins no new cluster until node %d, which had the metadata of one, is back. %s"
                        .formatted(config.id(), leftOver.getAsInt(), RESUME_OR_BEGIN));
            } else if (poll.needsBarrier()) {
                afterBarrier = commitBarrier();
                continue;
            } else if (!poll.isEnough()) {
                String wait = waitFor(poll);
                config.known().setVotersWait(wait);
                progress.info(wait);
            } else if (poll.showsLoss()
                    || ((cluster.isPresent() || electorate.number() > 0)
                            && poll.newest().position() == 0)) {
                throw loss();
            } else if (cluster.isPresent() && poll.isMostlyEmpty()) {
                String refusal = "Node %d has the metadata of cluster %s, but nodes %s have none. %s"
                        .formatted(poll.newest().voter(), cluster.get(), poll.emptyVoters(), RESUME_OR_BEGIN);
                if (history.position() > 0) {
                    throw new IOException(refusal);
                }
                // Keep running and only warn. If an empty voter stopped, the other would lack the answers from which it
                // learns the cause.
                leftOver = OptionalInt.of(poll.newest().voter());
                progress.warn(refusal);
            } else {
                Standing newest = poll.newest();
                Optional<Image> image =
                        newest.position() == history.position() ? Optional.of(own) : copyFrom(newest, cluster);
                if (image.isPresent()) {
                    if (cluster.isPresent()) {
                        config.identity().bind(cluster.get(), "The other voters' metadata");
                    }
                    history.restart(image.get(), poll.promisedEpoch());
                    return true;
                }
            }
            Thread.sleep(RETRY_MILLIS * Crowding.factorOfProcess());
        }
        return false;
    }

    private String waitFor(Poll poll) {
        String wait = "Before it votes, node %d must hear from more of the %d voters. No answer yet from nodes %s"
                .formatted(config.id(), poll.voters(), poll.silentVoters());
        return poll.mayBeExcused()
                ? wait
                        + (". Start them. If that cannot be done, and no other voter's disk was put back from a copy, run '%s'"
                                        + " in one voter's data directory. What only the missing nodes have is then lost")
                                .formatted(history.word().commandFor(poll.silentVoters()))
                : wait;
    }

    private IOException loss() {
        String refusal = "The metadata in " + history.root() + " is old, damaged, missing or unreadable, and no other"
                + " voter has a whole copy. Restore a majority of the voters' data directories";
        return history.onlyWitnessOfLoss()
                .<IOException>map(file ->
                        new OutOfStepException(refusal + ". To go on without its latest writes, delete " + file))
                .orElseGet(() -> new IOException(refusal));
    }

    private Answers askOthers() throws InterruptedException {
        List<Callable<Answer>> questions = IntStream.range(
                        0, electorate.voters().size())
                .filter(voter -> voter != config.id())
                .<Callable<Answer>>mapToObj(voter -> () -> GateProtocol.askStanding(config, electorate, voter))
                .toList();
        List<Answer> answers = new ArrayList<>();
        try (ExecutorService askers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Answer> answer : askers.invokeAll(questions)) {
                if (answer.state() == Future.State.SUCCESS) {
                    answers.add(answer.resultNow());
                } else if (answer.exceptionNow() instanceof OtherClusterException other) {
                    strangers.warn("Node " + config.id() + " does not count a voter: " + other.getMessage());
                }
            }
        }
        return new Answers(electorate.voters().size(), answers);
    }

    /**
     * Returns the answers whose histories have not {@linkplain Forks forked} from this voter's, its own among them. It
     * throws if most voters' have.
     */
    private Forks withoutForks(List<Standing> others) throws IOException {
        Standing own = history.standing(config.id(), false);
        Forks all = new Forks(
                electorate.voters().size(),
                Stream.concat(others.stream(), Stream.of(own)).toList());
        List<Integer> rivals = all.rivalsOf(own);
        if (all.isOutvoted(own)) {
            throw new OutOfStepException(
                    ("The data directory %s is from %s: its metadata has parted from that of nodes %s."
                                    + " Its data is unharmed. Start this node on the directory that it had among them, or on an empty one")
                            .formatted(config.dataDir(), A_COPY, rivals));
        }
        if (!rivals.isEmpty()) {
            strangers.warn("Node %d does not count nodes %s. Either their directories or its own are from %s"
                    .formatted(config.id(), rivals, A_COPY));
        }
        return all.around(own);
    }

    private Poll poll(List<Standing> counted, boolean afterBarrier) {
        List<Standing> answers = new ArrayList<>(counted);
        // Shuffle them, so that a voter whose files turn out to be damaged is not chosen every time.
        Collections.shuffle(answers);
        boolean changed = electorate.number() > 0
                && answers.stream().noneMatch(answer -> answer.showsWriteBy(electorate.number()));
        return new Poll(electorate.voters().size(), changed, answers, afterBarrier);
    }

    private boolean commitBarrier() throws InterruptedException {
        try (ZooKeeperMetadata metadata = new ZooKeeperMetadata(config)) {
            boolean committed = metadata.commitBarrier();
            if (!committed) {
                progress.info("Before it votes, node " + config.id() + " waits for the other voters to commit a write");
            }
            return committed;
        }
    }

    private Optional<Image> copyFrom(Standing source, Optional<UUID> cluster) throws IOException {
        Path copy = history.root().resolve("copy");
        DurableFiles.deleteTree(copy);
        try {
            GateProtocol.copyHistory(config, electorate, source.voter(), History.directoryIn(copy));
            Image image = Image.read(copy);
            if (image.position() >= source.position() && !IdentityRecord.isMissingFrom(image.tree(), cluster)) {
                LOG.info(
                        "Node {} caught up with node {}'s metadata, from 0x{} to 0x{}",
                        config.id(),
                        source.voter(),
                        Long.toHexString(history.position()),
                        Long.toHexString(image.position()));
                return Optional.of(image);
            }
            progress.warn("The metadata copied from node " + source.voter()
                    + " is incomplete, or not this cluster's. Asking again");
        } catch (IOException e) {
            progress.warn("Could not copy the metadata from node " + source.voter() + ". Asking again: " + e);
        } finally {
            DurableFiles.deleteTree(copy);
        }
        return Optional.empty();
    }
}
