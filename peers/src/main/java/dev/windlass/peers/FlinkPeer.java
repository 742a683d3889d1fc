package dev.windlass.peers;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;

/** Answers the benchmark's requests on standard input. The protocol is described in its {@code ProcessPeer}. */
public final class FlinkPeer {
    private static final long SEND_LABELS = -1;

    private FlinkPeer() {}

    public static void main(String[] args) throws Exception {
        DataInputStream requests = new DataInputStream(new BufferedInputStream(System.in));
        DataOutputStream replies = new DataOutputStream(new BufferedOutputStream(System.out));
        Labels labels = new Labels();
        try (DeltaIterationJob flink =
                new DeltaIterationJob(Runtime.getRuntime().availableProcessors())) {
            while (true) {
                long request = requests.readLong();
                if (request == SEND_LABELS) {
                    labels.writeTo(replies);
                } else {
                    long[] ends = readEnds(requests, request);
                    long startNanos = System.nanoTime();
                    labels.apply(flink.run(labels.contract(ends)));
                    replies.writeLong(System.nanoTime() - startNanos);
                }
                replies.flush();
            }
        } catch (EOFException benchmarkEnded) {
            System.exit(0);
        }
    }

    private static long[] readEnds(DataInputStream requests, long links) throws IOException {
        long[] ends = new long[Math.toIntExact(2 * links)];
        for (int i = 0; i < ends.length; i++) {
            ends[i] = requests.readLong();
        }
        return ends;
    }
}
