package dev.windlass.cluster.metadata;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.AsyncCallback;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;

/**
 * Sends the writes that come while another is under way as one transaction. If that is refused, nothing of it has happened, and each is sent
 * by itself. Callers get no results of single operations.
 */
@SuppressWarnings("try")
final class CombiningZooKeeper extends ZooKeeper {
    private static final int MOST_WRITES = 32;

    private final Deque<Write> waiting = new ArrayDeque<>();
    private boolean isSending;

    private record Write(List<Op> ops, CompletableFuture<Code> outcome) {}

    CombiningZooKeeper(String address, int timeoutMillis, Watcher watcher, ZKClientConfig config) throws IOException {
        super(address, timeoutMillis, watcher, config);
    }

    @Override
    public List<OpResult> multi(Iterable<Op> ops) throws InterruptedException, KeeperException {
        if (!mayWait(ops)) {
            return super.multi(ops);
        }
        Code code = commit(ops).join();
        if (code != Code.OK) {
            throw KeeperException.create(code);
        }
        return List.of();
    }

    @Override
    public void multi(Iterable<Op> ops, AsyncCallback.MultiCallback callback, Object context) {
        if (mayWait(ops)) {
            var _ = commit(ops).thenAccept(code -> callback.processResult(code.intValue(), null, context, List.of()));
        } else {
            super.multi(ops, callback, context);
        }
    }

    /** Reads are sent behind a barrier without waiting for it, and the coordinator's lease must not wait. */
    private static boolean mayWait(Iterable<Op> ops) {
        Op last = Iterables.getLast(ops);
        return last.getKind() == Op.OpKind.TRANSACTION
                && last.getType() != ZooDefs.OpCode.check
                && !last.getPath().endsWith("-control");
    }

    private synchronized CompletableFuture<Code> commit(Iterable<Op> ops) {
        Write write = new Write(Lists.newArrayList(ops), new CompletableFuture<>());
        waiting.add(write);
        if (!isSending) {
            sendNext();
        }
        return write.outcome();
    }

    private synchronized void sendNext() {
        List<Write> writes = new ArrayList<>();
        while (!waiting.isEmpty() && writes.size() < MOST_WRITES) {
            writes.add(waiting.remove());
        }
        isSending = !writes.isEmpty();
        if (isSending) {
            super.multi(
                    writes.stream().flatMap(write -> write.ops().stream()).toList(),
                    (code, _, _, _) -> finish(writes, Code.get(code)),
                    null);
        }
    }

    private void finish(List<Write> writes, Code code) {
        for (Write write : writes) {
            if (writes.size() > 1 && (code == Code.BADVERSION || code == Code.NONODE || code == Code.NODEEXISTS)) {
                super.multi(write.ops(), (own, _, _, _) -> write.outcome().complete(Code.get(own)), null);
            } else {
                write.outcome().complete(code);
            }
        }
        sendNext();
    }
}
