package dev.windlass.cluster.host;

import dev.windlass.cluster.KnownNodes;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.OutOfStepException;
import dev.windlass.cluster.Release;
import dev.windlass.cluster.disk.ClusterStamp;
import dev.windlass.cluster.disk.DataDirectory;
import dev.windlass.cluster.disk.DirectorySize;
import dev.windlass.cluster.disk.FileScratch;
import dev.windlass.cluster.disk.LocalDisk;
import dev.windlass.cluster.ledgers.BookKeeperLedgers;
import dev.windlass.cluster.ledgers.DiskSpace;
import dev.windlass.cluster.ledgers.NodeRegister;
import dev.windlass.cluster.metadata.LineageKeeper;
import dev.windlass.cluster.metadata.Voter;
import dev.windlass.cluster.metadata.VoterMemory;
import dev.windlass.cluster.metadata.ZooKeeperMetadata;
import dev.windlass.cluster.metadata.ZooKeeperTls;
import dev.windlass.cluster.network.NettyNetwork;
import dev.windlass.cluster.resize.ListFollower;
import dev.windlass.engine.host.Platform;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.page.OverflowAllocator;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.platform.ThreadScheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Deque;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and stops all that one node runs beneath the engine. */
public final class ClusterPlatform implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterPlatform.class);

    private final Deque<AutoCloseable> started = new ConcurrentLinkedDeque<>();
    private final Platform platform;
    private final NodeRegister register;

    /** A last check of a node against its cluster, which throws if the node must not take part. */
    @FunctionalInterface
    public interface EntryCheck {
        void against(Metadata metadata) throws InterruptedException;
    }

    private ClusterPlatform(NodeConfig config, long pageBytes, MemoryAccount memory, EntryCheck check)
            throws IOException, InterruptedException {
        KnownNodes known = config.known();
        config.tls().ifPresent(tls -> tls.trust().follow(known));
        config.tls().ifPresent(ZooKeeperTls::applyToProcess);
        // Create the scheduler first. The node's uptime must include the wait for the voters, in which it turns clients
        // away.
        ThreadScheduler scheduler = new ThreadScheduler(Runtime.getRuntime().availableProcessors());
        try {
            DataDirectory directory = own(DataDirectory.open(config));
            // Only a stamped ledgers/ folder shows that this node has served before. An empty one may be a new volume.
            if (!new ClusterStamp(BookKeeperLedgers.directoryOf(config)).read().isEmpty()) {
                known.noteServed();
            }
            Path copies = config.dataDir().resolve("copies");
            FileScratch scratch = new FileScratch(config.dataDir().resolve("scratch"));
            PagePool pages = new PagePool(
                    PagePool.DEFAULT_PAGE_BYTES,
                    pageBytes,
                    new OverflowAllocator(HugePages.orPlain(), pageBytes, scratch.mappedMemory()));
            known.setPageBytes(pageBytes);
            touchAhead(pages, LocalDisk.imageBytesUnder(copies));

            ZooKeeperMetadata metadata = own(new ZooKeeperMetadata(config));
            this.register = new NodeRegister(known, metadata.client());
            ListFollower follower = own(ListFollower.start(config, directory, register));
            NettyNetwork network = own(NettyNetwork.start(config, memory));
            Voter voter = own(Voter.start(config));
            own(new VoterMemory(voter, memory));
            metadata.awaitQuorum();
            follower.catchUp();
            check.against(metadata);
            known.awaitListed();
            BookKeeperLedgers ledgers = own(BookKeeperLedgers.start(config));
            ledgers.alsoRequire(voter::isSound);
            own(LineageKeeper.start(config, metadata));
            UUID cluster = config.identity().get().orElseThrow();
            LocalDisk disk = new LocalDisk(
                    copies,
                    cluster.toString(),
                    config.self().host(),
                    DiskSpace.of(config.dataDir())::spareBytes,
                    own(DirectorySize.watch(BookKeeperLedgers.directoryOf(config))),
                    own(DirectorySize.watch(copies)));
            BooleanSupplier refusingWrites = () -> disk.isRefusingWrites() || scratch.isRefusingFiles();
            known.followDiskProbe(refusingWrites);
            ledgers.countAsFullWhile(refusingWrites);
            this.platform = new Platform(
                    cluster,
                    Release.NAME,
                    scheduler,
                    network,
                    ledgers,
                    metadata,
                    scratch,
                    pages,
                    memory,
                    disk,
                    known::lineup);
        } catch (IOException | InterruptedException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /**
     * Blocks until the voters have a quorum, this node is in the list and its bookie is up. It logs what it waits for.
     * It never returns on a node that must {@linkplain KnownNodes#departure depart} first.
     *
     * @param pageBytes what the node may spend on pages of state
     * @throws IOException with a message for the operator, such as that the data directory belongs to another node
     */
    public static ClusterPlatform start(NodeConfig config, long pageBytes, MemoryAccount memory, EntryCheck check)
            throws IOException, InterruptedException {
        try {
            return new ClusterPlatform(config, pageBytes, memory, check);
        } catch (OutOfStepException e) {
            config.known().depart(e.departure());
            // Wait for the departure to end the process. Throwing now could end it first, with another exit status.
            Thread.sleep(Long.MAX_VALUE);
            throw e;
        }
    }

    public Platform platform() {
        return platform;
    }

    public NodeRegister nodeRegister() {
        return register;
    }

    /** Stops the parts in the opposite order to their start. Nothing that was confirmed depends on this. */
    @Override
    public void close() {
        for (AutoCloseable part = started.pollLast(); part != null; part = started.pollLast()) {
            try {
                part.close();
            } catch (Exception e) {
                LOG.warn("Could not stop {} cleanly", part.getClass().getSimpleName(), e);
            }
        }
    }

    /**
     * Takes memory for pages from the system in the background, while the node waits for the voters. It will probably
     * load half of its disk images, which then take twice their size.
     */
    private static void touchAhead(PagePool pages, long bytes) {
        Thread.ofPlatform().name("touch-pages").daemon().start(() -> {
            while (pages.reservedBytes() < Math.min(bytes, pages.capacityBytes())) {
                pages.reserveMore();
            }
        });
    }

    private <T extends AutoCloseable> T own(T part) {
        started.addLast(part);
        return part;
    }
}
