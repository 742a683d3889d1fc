package dev.windlass.bench.peer;

import dev.windlass.bench.check.Digest;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * A peer in a program of its own, which reads requests from standard input and times itself. All values are big-endian
 * int64s.
 *
 * <ul>
 *   <li>A number of links, then each link's two ids: add this window, and reply with the nanoseconds that it took.
 *   <li>-1: reply with the number of accounts, then each account and its label.
 * </ul>
 */
public final class ProcessPeer implements Peer {
    private static final long SEND_LABELS = -1;

    private final String name;
    private final Process process;
    private final DataOutputStream requests;
    private final DataInputStream replies;

    public ProcessPeer(Path program) throws IOException {
        name = program.getFileName().toString();
        process = new ProcessBuilder(program.toAbsolutePath().toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        requests = new DataOutputStream(new BufferedOutputStream(process.getOutputStream()));
        replies = new DataInputStream(new BufferedInputStream(process.getInputStream()));
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public Duration add(long[] ends) throws IOException {
        requests.writeLong(ends.length / 2);
        for (long id : ends) {
            requests.writeLong(id);
        }
        requests.flush();
        return Duration.ofNanos(replies.readLong());
    }

    @Override
    public Digest digest() throws IOException {
        requests.writeLong(SEND_LABELS);
        requests.flush();
        Digest digest = Digest.EMPTY;
        for (long left = replies.readLong(); left > 0; left--) {
            digest = digest.plus(replies.readLong(), replies.readLong());
        }
        return digest;
    }

    @Override
    public void close() {
        process.destroy();
        process.onExit().join();
    }
}
