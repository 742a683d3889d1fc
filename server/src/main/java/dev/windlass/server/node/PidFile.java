package dev.windlass.server.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;

/**
 * A file that holds a process's id and is locked while that process lives. The lock tells a live id from one that the
 * system has since given to another process.
 */
public final class PidFile implements AutoCloseable {
    private static final long POLL_NANOS = 10_000_000;

    private final FileChannel channel;

    private PidFile(FileChannel channel) {
        this.channel = channel;
    }

    /** Claims a file for this process, or fails with a message that says {@code what} is already running. */
    public static PidFile claim(Path file, String what) throws IOException {
        Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
        FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE);
        if (channel.tryLock() == null) {
            try (channel) {
                throw new CommandFailure(what + " is already running, as process " + read(channel));
            }
        }
        channel.truncate(0).write(ByteBuffer.wrap((ProcessHandle.current().pid() + "\n").getBytes(US_ASCII)));
        return new PidFile(channel);
    }

    /** Returns the id of the other process that has last claimed a file. */
    public static OptionalLong lastOwner(Path file) throws IOException {
        String pid = Files.exists(file) ? Files.readString(file, US_ASCII).strip() : "";
        return pid.isEmpty() ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(pid));
    }

    /** Kills the other process that has claimed a file, if it is still alive, and returns once it has let go. */
    public static void killOwner(Path file) throws IOException {
        if (!Files.exists(file)) {
            return;
        }
        try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
            while (channel.tryLock() == null) {
                String pid = read(channel.position(0));
                if (!pid.isEmpty()) {
                    ProcessHandle.of(Long.parseLong(pid)).ifPresent(ProcessHandle::destroyForcibly);
                }
                LockSupport.parkNanos(POLL_NANOS);
            }
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static String read(FileChannel channel) throws IOException {
        return new String(Channels.newInputStream(channel).readAllBytes(), US_ASCII).strip();
    }
}
