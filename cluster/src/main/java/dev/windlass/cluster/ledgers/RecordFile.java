package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.disk.DiskCalls;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A file of {@link Records} that only grows. It is created by its first record, and opened again whenever it is used after
 * {@link #close}. Its owner makes one call at a time.
 */
final class RecordFile {
    private final Path path;
    private final Syncer syncer;
    private final GroupCommit syncs;
    private final Object syncTurn = new Object();
    private @Nullable FileChannel channel;
    private long end;

    /** The file channel's position, remembered because setting it is a system call, which most appends can then skip. */
    private long channelPosition;

    private volatile boolean nameIsSynced;
    private volatile boolean deleted;

    RecordFile(Path path, Syncer syncer) {
        this.path = path;
        this.syncer = syncer;
        this.syncs = new GroupCommit(_ -> syncer.guardInBackground(this::syncInTurn));
    }

    Path path() {
        return path;
    }

    long end() {
        return end;
    }

    boolean isDeleted() {
        return deleted;
    }

    boolean isOpen() {
        return channel != null;
    }

    /** Makes this run's first record go at {@code position}, after those of earlier runs. */
    void continueAt(long position) {
        end = position;
    }

    /** Adds a record, which can be read at once, and returns the position of its body. */
    long append(ByteBuf body) throws IOException {
        append(List.of(body));
        return end - body.readableBytes();
    }

    void append(List<ByteBuf> bodies) throws IOException {
        FileChannel file = open(/* create= */ true);
        ByteBuffer[] parts = new ByteBuffer[2 * bodies.size()];
        long position = end;
        for (int record = 0; record < bodies.size(); record++) {
            ByteBuf body = bodies.get(record);
            parts[2 * record] = Records.prefix(position, body);
            parts[2 * record + 1] = body.nioBuffer();
            position += Records.PREFIX_BYTES + body.readableBytes();
        }
        syncer.guard(() -> {
            if (channelPosition != end) {
                file.position(end);
            }
            while (parts[parts.length - 1].hasRemaining()) {
                file.write(parts);
            }
        });
        end = position;
        channelPosition = position;
    }

    void read(long position, int length, ByteBuf into) throws IOException {
        FileWindow.read(open(/* create= */ false), position, length, into);
    }

    /** Completes once all records so far are durable. */
    CompletableFuture<Void> sync() {
        return syncs.include(end);
    }

    /** Like {@link #sync}, but syncs on the calling thread, so the future is already complete. Any thread may call this. */
    CompletableFuture<Void> syncHere() {
        try {
            syncInTurn();
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    void close() throws IOException {
        FileChannel open = channel;
        channel = null;
        if (open != null) {
            open.close();
        }
    }

    void delete() throws IOException {
        deleted = true;
        close();
        try (var _ = DiskCalls.OF_PROCESS.begin()) {
            Files.deleteIfExists(path);
        }
    }

    /** Returns the file's channel, and opens it again if need be, since an interrupt of any thread that uses a channel closes it. */
    private FileChannel open(boolean create) throws IOException {
        if (channel == null || !channel.isOpen()) {
            try (var _ = DiskCalls.OF_PROCESS.begin()) {
                if (create && Files.notExists(path)) {
                    nameIsSynced = false;
                    Files.createFile(path);
                }
                channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
            }
            channelPosition = 0;
        }
        return channel;
    }

    /**
     * Syncs the file, one thread at a time. The operating system reports a failed write to only one of two overlapping syncs, so the
     * other could wrongly succeed.
     */
    private void syncInTurn() throws IOException {
        synchronized (syncTurn) {
            syncer.guard(this::syncNow);
        }
    }

    private void syncNow() throws IOException {
        try {
            syncer.sync(path);
        } catch (NoSuchFileException e) {
            if (!deleted) {
                throw e;
            }
        }
        if (!nameIsSynced) {
            nameIsSynced = true;
            syncer.sync(Objects.requireNonNull(path.getParent()));
        }
    }
}
