package dev.windlass.server.resp;

import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.server.http.Guard;
import dev.windlass.server.http.Problem;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one client's commands, from their bytes to their replies, in order. All of it runs on the connection's thread.
 *
 * <p>Commands are gathered into a {@link Burst}. That waits for memory and for its token's check, is read in parallel with earlier
 * bursts, and is written after them. A stage that is full stops the one before it, so a client that floods or reads slowly ends up
 * blocked at its own socket.
 *
 * <p>Waiting does not help if there is no room for the rest of a command, or for the rest of a pipeline whose client reads nothing
 * until it has sent all. Such commands are dropped, and each gets an error in its turn.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A write that fails closes the channel.
final class RespConnection extends ChannelInboundHandlerAdapter implements Commands.Effects {
    private static final Logger LOG = LoggerFactory.getLogger(RespConnection.class);

    private static final int MOST_BURSTS = 64;

    /**
     * The bounds on how many keys of one connection are read at once. That limits its rate to this many keys for each read, which
     * must be enough even when a slow network makes a read take 100 ms. Within the bounds, it may use about a third of the memory
     * for reads.
     */
    private static final int FEWEST_KEYS_AT_ONCE = 4_096;

    private static final int MOST_KEYS_AT_ONCE = 32_768;
    private static final int MEMORY_PER_KEY_AT_ONCE = 16 << 10;

    /**
     * The most unprocessed bytes that are buffered for a connection. Many clients send a whole pipeline before they read any reply,
     * so with a small buffer both sides would wait for ever.
     */
    private static final int MOST_BACKLOG_BYTES = 16 << 20;

    /** The most unprocessed bytes that are buffered for a caller without a token. The longest {@code HELLO} fits. */
    private static final int MOST_BYTES_OF_STRANGER = 4 << 10;

    /**
     * How long to keep reading after the last reply. Closing a socket with unread bytes resets the connection, and the client might
     * then never see that reply.
     */
    private static final int LINGER_SECONDS = 2;

    private static final FastThreadLocal<ReplyBuffer> BUFFERS = new FastThreadLocal<>() {
        @Override
        protected ReplyBuffer initialValue() {
            return new ReplyBuffer();
        }
    };

    private final RespServer.Shared server;
    private final SocketChannel channel;
    private final String address;
    private final CommandReader reader = new CommandReader();
    private final Commands commands = new Commands(reader, this);
    private final Reservation backlog;
    private final int keysAtOnce;

    /** The bursts that have been started, in order. The one that is still {@link #filling} comes after them. */
    private final Queue<Burst> bursts = new ArrayDeque<>();

    private @Nullable Burst filling;
    private int keysUnderWay;
    private @Nullable String authorization;
    private long shownWindow = Long.MIN_VALUE;
    private boolean isCheckingToken;
    private boolean isShortOfMemory;
    private boolean hasInputEnded;
    private boolean isEnding;
    private boolean hasEnded;
    private boolean hasReplied;
    private boolean wasStuck;
    private boolean isAdvancing;

    RespConnection(RespServer.Shared server, SocketChannel channel) {
        this.server = server;
        this.channel = channel;
        this.address = channel.remoteAddress().getAddress().getHostAddress();
        this.backlog = server.memory().openGauge(Use.READS);
        this.keysAtOnce = Math.clamp(
                server.memory().limitBytes(Use.READS) / MEMORY_PER_KEY_AT_ONCE, FEWEST_KEYS_AT_ONCE, MOST_KEYS_AT_ONCE);
        channel.config().setRecvByteBufAllocator(new ReadSizes(this::isSignedIn));
        long millis = server.patience().toMillis();
        Future<?> checks =
                channel.eventLoop().scheduleWithFixedDelay(this::endIfStuck, millis, millis, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> {
            checks.cancel(false);
            release();
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        try {
            if (!isEnding) {
                reader.append(bytes);
                countBacklog();
                readOnIfThereIsRoom();
            }
        } finally {
            bytes.release();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        advance();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        advance();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            hasInputEnded = true;
            advance();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException || cause instanceof DecoderException)) {
            LOG.error("A connection of the Redis protocol has failed", cause);
        }
        channel.close();
    }

    @Override
    public Burst burst() {
        if (filling == null) {
            filling = new Burst(server.keyspace().newKeys(), server.memory().openGauge(Use.READS), authorization);
        }
        return filling;
    }

    @Override
    public boolean isSignedIn() {
        return authorization != null || !server.reads().needsToken();
    }

    /**
     * Checks a new token. Earlier commands keep the token that they came under, and the reply is added to their burst, so that the
     * order is kept.
     */
    @Override
    public void signIn(String token, Supplier<byte[]> onSuccess) {
        String offered = "Bearer " + token;
        Burst burst = burst();
        isCheckingToken = true;
        server.reads()
                .admit("AUTH", address, offered)
                .whenCompleteAsync(
                        (_, failure) -> {
                            authorization = failure == null ? offered : authorization;
                            burst.addReply(failure == null ? onSuccess.get() : refusalOfToken(failure));
                            isCheckingToken = false;
                            advance();
                        },
                        channel.eventLoop());
    }

    private static byte[] refusalOfToken(Throwable failure) {
        Problem problem = Replies.problemOf(failure);
        return problem.status() == 401
                ? Replies.error("WRONGPASS", String.valueOf(problem.getMessage()))
                : Replies.of(problem);
    }

    @Override
    public Optional<String> clusterId() {
        return server.clusterId().get();
    }

    @Override
    public void end(byte[] reply) {
        burst().addReply(reply);
        isEnding = true;
    }

    /**
     * Parses, starts and writes bursts until nothing can advance. It guards against being called recursively, by a write or by a
     * future that is already complete.
     */
    private void advance() {
        if (isAdvancing || !channel.isOpen()) {
            return;
        }
        isAdvancing = true;
        try {
            boolean hasMoved = true;
            while (hasMoved && channel.isOpen()) {
                takeCommands();
                hasMoved = beginBurst();
                hasMoved |= writeReplies();
                if (!hasMoved) {
                    reader.trim();
                    countBacklog();
                    hasMoved = dropBacklogIfItCannotWait();
                }
            }
            if (!isSignedIn() && !channel.isWritable()) {
                // Its unread replies would take more memory than a caller without a token may have.
                channel.close();
            }
            endIfDone();
            readOnIfThereIsRoom();
        } catch (RuntimeException e) {
            // Discard this thread's reply buffer, since it may hold half a value, and other connections share it.
            BUFFERS.remove();
            channel.pipeline().fireExceptionCaught(e);
        } finally {
            isAdvancing = false;
        }
    }

    private void takeCommands() {
        try {
            while (!isEnding && !isCheckingToken && !isFillingComplete() && reader.next()) {
                if (reader.isDropped()) {
                    refuseDropped();
                } else {
                    commands.take();
                }
            }
        } catch (CommandReader.Malformed e) {
            endAt(e);
        }
    }

    /**
     * Drops the buffered commands if they take more room than they may, and no read that is under way will free it. Tells whether it
     * did.
     */
    private boolean dropBacklogIfItCannotWait() {
        boolean lacksRoom = isShortOfMemory || (!isSignedIn() && reader.unreadBytes() > MOST_BYTES_OF_STRANGER);
        if (!lacksRoom || isEnding || isCheckingToken || (!isIdle() && channel.isWritable())) {
            return false;
        }
        try {
            while (reader.next()) {
                refuseDropped();
            }
            reader.dropUnfinished();
        } catch (CommandReader.Malformed e) {
            endAt(e);
        }
        return true;
    }

    private void refuseDropped() {
        burst().addDropped(isSignedIn() ? Refusal.NO_MEMORY : Refusal.NO_TOKEN);
    }

    private void endAt(CommandReader.Malformed mistake) {
        end(Replies.error("ERR", "Protocol error: " + mistake.getMessage()));
    }

    @SuppressWarnings("ReferenceEquality") // A token that is given again begins a burst too.
    private boolean isFillingComplete() {
        return filling != null && (filling.isFull() || filling.authorization != authorization);
    }

    /**
     * Starts the burst that was being filled, and tells whether it did. If memory is short, the burst waits for the earlier ones to
     * end, or is refused if there are none.
     */
    private boolean beginBurst() {
        Burst burst = filling;
        if (burst == null || isCheckingToken || bursts.size() >= MOST_BURSTS || keysUnderWay >= keysAtOnce) {
            return false;
        }
        boolean hasRoom = burst.room.tryResize(burst.bytes());
        if (!hasRoom && !bursts.isEmpty()) {
            return false;
        }
        filling = null;
        bursts.add(burst);
        keysUnderWay += burst.keys.size();
        if (!hasRoom) {
            burst.refuse(Refusal.NO_MEMORY.problem());
            burst.room.resize(burst.bytes());
        } else if (burst.lookups() > 0) {
            admitAndRead(burst);
        }
        return true;
    }

    private void admitAndRead(Burst burst) {
        CompletableFuture<Guard.Visit> admitted = server.reads().admit("MGET", address, burst.authorization);
        if (!admitted.isDone()) {
            isCheckingToken = true;
            admitted.whenCompleteAsync(
                    (_, _) -> {
                        isCheckingToken = false;
                        advance();
                    },
                    channel.eventLoop());
        }
        await(burst, admitted.thenCompose(visit -> server.reads().read(visit, burst.keys, burst.lookups())));
    }

    private void await(Burst burst, CompletableFuture<Keyspace.Values> values) {
        values.whenCompleteAsync(
                (found, failure) -> {
                    if (failure == null) {
                        burst.setValues(found);
                    } else {
                        burst.refuse(Replies.problemOf(failure));
                    }
                    if (channel.isOpen()) {
                        burst.room.resize(burst.bytes());
                        advance();
                    } else {
                        burst.room.close();
                    }
                },
                channel.eventLoop());
    }

    /**
     * Writes the replies that are ready, and tells whether that has finished any burst. A burst keeps its memory until its last
     * reply has been sent.
     */
    private boolean writeReplies() {
        boolean hasFinished = false;
        while (channel.isWritable() && isNextReady()) {
            ReplyBuffer out = BUFFERS.get();
            List<Reservation> finished = new ArrayList<>(2);
            while (!out.isFull() && isNextReady() && bursts.element().writeTo(out, server.observer())) {
                Burst burst = bursts.remove();
                keysUnderWay -= burst.keys.size();
                finished.add(burst.room);
                hasFinished = true;
            }
            channel.writeAndFlush(out.take(channel.alloc())).addListener(_ -> {
                hasReplied = true;
                finished.forEach(Reservation::close);
            });
        }
        return hasFinished;
    }

    /**
     * Tells whether the oldest burst can be written. Bursts are read in parallel, so it may have got an earlier window than replies
     * already sent. It is then read again.
     */
    private boolean isNextReady() {
        Burst next = bursts.peek();
        if (next == null || !next.isReady()) {
            return false;
        }
        if (next.window() < shownWindow) {
            next.setValues(null);
            await(next, server.reads().read(Guard.Visit.UNWATCHED, next.keys, next.lookups()));
            return false;
        }
        shownWindow = next.window() == Long.MAX_VALUE ? shownWindow : next.window();
        return true;
    }

    /**
     * Charges the input buffer to the node's memory. Its bytes have already arrived, so they are counted even if there is no room,
     * which is then noted.
     */
    private void countBacklog() {
        long bytes = Math.max(0, reader.capacity() - CommandReader.KEPT_BYTES);
        if (bytes != backlog.bytes() || isShortOfMemory) {
            // The account refuses only growth, so asking for one more byte shows whether a shortage is over.
            isShortOfMemory = !backlog.tryResize(bytes == backlog.bytes() ? bytes + 1 : bytes);
            backlog.resize(bytes);
        }
    }

    private void readOnIfThereIsRoom() {
        int mostBytes = !isSignedIn()
                ? MOST_BYTES_OF_STRANGER
                : channel.isWritable() ? CommandReader.MAX_COMMAND_BYTES : MOST_BACKLOG_BYTES;
        boolean reads = isEnding || (!isShortOfMemory && reader.unreadBytes() <= mostBytes);
        if (reads != channel.config().isAutoRead()) {
            channel.config().setAutoRead(reads);
        }
    }

    private boolean isIdle() {
        return filling == null && bursts.isEmpty() && !isCheckingToken;
    }

    private void endIfDone() {
        if (!isIdle()) {
            return;
        }
        if (hasInputEnded) {
            channel.writeAndFlush(channel.alloc().buffer(0)).addListener(_ -> channel.close());
        } else if (isEnding && !hasEnded) {
            hasEnded = true;
            channel.writeAndFlush(channel.alloc().buffer(0)).addListener(_ -> linger());
        }
    }

    private void linger() {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        (tls == null ? channel.newSucceededFuture() : tls.closeOutbound()).addListener(_ -> channel.shutdownOutput());
        channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
    }

    /**
     * Is called periodically, and closes a connection that has sent no reply for a whole period while it was busy or not signed in.
     * An idle one may stay for ever, as in a pool.
     */
    private void endIfStuck() {
        boolean isResting = isIdle() && reader.unreadBytes() == 0 && channel.isWritable() && isSignedIn();
        if (!isResting && !hasReplied && wasStuck) {
            channel.close();
        }
        wasStuck = !isResting;
        hasReplied = false;
    }

    /** Frees the connection's memory. A burst that is still being read keeps its own until that read has ended. */
    private void release() {
        backlog.close();
        bursts.stream().filter(Burst::isReady).forEach(burst -> burst.room.close());
        if (filling != null) {
            filling.room.close();
        }
    }
}
