package dev.windlass.cluster.network;

import dev.windlass.cluster.HostNames;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.RareLog;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.platform.Network;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * A {@link Network} with one TCP connection for each peer and lane, made when it is first needed.
 *
 * <p>Light frames, the small messages of lookups, have connections of their own. One thread serves all of those, and also runs the
 * tasks of {@link #runAmongFrames}. So a lookup's message wakes only that thread at each end, and never waits behind the loop's
 * frames or the engine's handlers.
 */
public final class NettyNetwork implements Network, AutoCloseable {
    private static final long MAX_CONTROL_QUEUE_BYTES = 16 << 20;
    private static final int HEAP_PER_CONTROL_BYTE = 16;
    private static final int HEAP_PER_BULK_BYTE = 4;

    private final RareLog log = new RareLog(LoggerFactory.getLogger(NettyNetwork.class));
    private final Sockets sockets = new Sockets();
    private final Set<FrameReader> readers = ConcurrentHashMap.newKeySet();
    private final NodeConfig config;
    private final MemoryAccount memory;
    private final EventLoop taskThread = sockets.lightThread();
    private final Links control;
    private final Links bulk;
    private final Links light;
    private volatile Receiver receiver = (_, _) -> {};
    private volatile IntConsumer crashWatcher = _ -> {};

    private NettyNetwork(NodeConfig config, MemoryAccount memory) {
        this.memory = memory;
        this.config = config;
        long controlBytes = Math.min(MAX_CONTROL_QUEUE_BYTES, memory.heapBytes() / HEAP_PER_CONTROL_BYTE);
        this.control = new Links(controlBytes, sockets::nextThread);
        this.bulk = new Links(memory.heapBytes() / HEAP_PER_BULK_BYTE, sockets::nextThread);
        this.light = new Links(controlBytes / 2, sockets::lightThread);
    }

    public static NettyNetwork start(NodeConfig config, MemoryAccount memory) throws IOException {
        NettyNetwork network = new NettyNetwork(config, memory);
        ChannelFuture binding = network.bind().awaitUninterruptibly();
        if (!binding.isSuccess()) {
            network.close();
            throw config.cannotListen(Port.ENGINE, binding.cause());
        }
        network.sockets.own(binding.channel());
        return network;
    }

    @Override
    public void send(int node, Lane lane, byte[] frame) {
        if (frame.length > MAX_FRAME_BYTES) {
            throw new IllegalArgumentException("A frame of " + frame.length + " bytes is too large to send");
        }
        (lane == Lane.CONTROL ? control : bulk).to(node).send(frame);
    }

    @Override
    public void sendLightly(int node, byte[] frame) {
        light.to(node).sendLightly(frame);
    }

    @Override
    public void listen(Receiver newReceiver) {
        receiver = newReceiver;
    }

    /**
     * Returns how long a sender's connections have been quiet. A connection does not say which lane it is, but the two that were
     * used last are the present ones.
     */
    @Override
    public long quietMillis(int sender) {
        return readers.stream()
                .filter(reader -> reader.isLaneOf(sender))
                .mapToLong(FrameReader::quietMillis)
                .sorted()
                .skip(1)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    @Override
    public int packetBytes(int node) {
        return control.to(node).packetBytes();
    }

    @Override
    public void runAmongFrames(long delayNanos, Runnable task) {
        try {
            if (delayNanos == 0) {
                taskThread.execute(task);
            } else {
                var _ = taskThread.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
            }
        } catch (RejectedExecutionException _) {
            // The network has been closed.
        }
    }

    /**
     * Returns the time until the wall clock is next a multiple of the gap. If the nodes' clocks differ, their frames just do not
     * arrive together.
     */
    @Override
    public long nanosToNextBeat(long gapNanos) {
        Instant now = Instant.now();
        return gapNanos - Math.floorMod(TimeUnit.SECONDS.toNanos(now.getEpochSecond()) + now.getNano(), gapNanos);
    }

    @Override
    public void watchCrashes(IntConsumer watcher) {
        crashWatcher = watcher;
    }

    @Override
    public boolean clientsShakeHands() {
        return config.tls().isPresent();
    }

    @Override
    public CompletableFuture<PortState> tryClientPort(int node) {
        NodeAddress address = config.known().list().addressOf(node);
        if (address.equals(NodeAddress.NONE)) {
            return CompletableFuture.completedFuture(PortState.SILENT);
        }
        return HostNames.resolve(address, Port.HTTP).thenCompose(this::tryPort).exceptionally(_ -> PortState.SILENT);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on how the connection ends.
    private CompletableFuture<PortState> tryPort(InetSocketAddress address) {
        CompletableFuture<PortState> state = new CompletableFuture<>();
        ChannelFuture connecting = sockets.connector(sockets.nextThread())
                .handler(new ChannelInboundHandlerAdapter())
                .connect(address);
        connecting.addListener(outcome -> {
            if (outcome.isSuccess()) {
                state.complete(PortState.ACCEPTS);
                connecting.channel().close();
            } else {
                state.complete(Sockets.isRefusal(outcome.cause()) ? PortState.REFUSES : PortState.SILENT);
            }
        });
        return state;
    }

    @Override
    public void close() {
        sockets.close();
    }

    private ChannelFuture bind() {
        Receiver current = (sender, frame) -> receiver.receive(sender, frame);
        return sockets.listener()
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        sockets.own(channel);
                        config.tls().ifPresent(tls -> channel.pipeline().addLast(tls.accepting(channel)));
                        FrameReader reader = new FrameReader(config, memory, current, taskThread, log);
                        readers.add(reader);
                        var _ = channel.closeFuture().addListener(_ -> readers.remove(reader));
                        channel.pipeline().addLast(reader);
                    }
                })
                .bind(config.listenAddress(Port.ENGINE));
    }

    /** The links of one lane. */
    private final class Links {
        private final AtomicReferenceArray<Link> byPeer;
        private final FrameQueue.Budget budget;
        private final Supplier<EventLoop> threads;

        Links(long queueBytes, Supplier<EventLoop> threads) {
            this.threads = threads;
            this.byPeer = new AtomicReferenceArray<>(NodeList.MAX_NODES);
            this.budget = new FrameQueue.Budget(queueBytes, memory);
        }

        Link to(int peer) {
            if (byPeer.get(peer) == null) {
                Link link = new Link(
                        config, peer, sockets, threads.get(), new FrameQueue(budget), () -> crashWatcher.accept(peer));
                byPeer.compareAndSet(peer, null, link);
            }
            return byPeer.get(peer);
        }
    }
}
