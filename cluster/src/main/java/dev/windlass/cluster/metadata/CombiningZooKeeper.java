package dev.windlass.cluster.metadata;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.windlass.engine.platform.Metadata;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Consumer;
import org.apache.zookeeper.AsyncCallback;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.MultiOperationRecord;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.common.PathUtils;
import org.apache.zookeeper.server.RequestRecord;

/**
 * Sends the transactions that come while another is under way as one, so that a node takes over all its journals in the steps of a single one.
 *
 * <p>Each keeps its own outcome. If the whole is refused, nothing of it has happened, and each is sent by itself. If the connection is lost, each
 * is in doubt, as it would have been alone. Callers get no results of single writes.
 */
@SuppressWarnings("try") // ZooKeeper declares its close() so.
final class CombiningZooKeeper extends ZooKeeper {
    /**
     * Limits on the number and size of combined writes. Together they stay well within the megabyte that a voter takes
     * in one request.
     */
    private static final int MOST_WRITES = 32;

    private static final int LARGEST_WRITE_BYTES = 16 << 10;

    private static final String URGENT_PATH = ZooKeeperMetadata.PREFIX + Metadata.CONTROL_KEY;

    private final Queue<Write> waiting = new ArrayDeque<>();
    private boolean isSending;

    private record Write(List<Op> ops, Consumer<Code> onOutcome) {}

    CombiningZooKeeper(String address, int timeoutMillis, Watcher watcher, ZKClientConfig config) throws IOException {
        super(address, timeoutMillis, watcher, config);
    }

    @Override
    public List<OpResult> multi(Iterable<Op> ops) throws InterruptedException, KeeperException {
        if (!mayWait(ops)) {
            return super.multi(ops);
        }
        BlockingQueue<Code> outcome = new ArrayBlockingQueue<>(1);
        add(ops, outcome::add);
        Code code = outcome.take();
        if (code != Code.OK) {
            throw KeeperException.create(code);
        }
        return List.of();
    }

    @Override
    public void multi(Iterable<Op> ops, AsyncCallback.MultiCallback callback, Object context) {
        if (mayWait(ops)) {
            add(ops, code -> callback.processResult(code.intValue(), null, context, List.of()));
        } else {
            super.multi(ops, callback, context);
        }
    }

    /**
     * Tells whether a transaction may wait to be combined with others. One that ends in a check may not: it is a
     * barrier, and reads are sent right behind it.
     */
    private static boolean mayWait(Iterable<Op> ops) {
        Op last = Iterables.getLast(ops, null);
        return last != null
                && last.getKind() == Op.OpKind.TRANSACTION
                && last.getType() != ZooDefs.OpCode.check
                && !last.getPath().equals(URGENT_PATH)
                && RequestRecord.fromRecord(new MultiOperationRecord(ops)).limit() <= LARGEST_WRITE_BYTES;
    }

    private void add(Iterable<Op> ops, Consumer<Code> onOutcome) {
        ops.forEach(op -> PathUtils.validatePath(op.getPath()));
        synchronized (waiting) {
            waiting.add(new Write(Lists.newArrayList(ops), onOutcome));
            if (isSending) {
                return;
            }
            isSending = true;
        }
        sendNext();
    }

    /**
     * Sends the waiting transactions as one. It does so outside the lock, since a closed client calls back at once, and
     * under a lock of its own.
     */
    private void sendNext() {
        List<Write> writes = new ArrayList<>();
        synchronized (waiting) {
            while (!waiting.isEmpty() && writes.size() < MOST_WRITES) {
                writes.add(waiting.remove());
            }
            isSending = !writes.isEmpty();
        }
        if (!writes.isEmpty()) {
            send(writes, this::sendNext);
        }
    }

    private void send(List<Write> writes, Runnable afterwards) {
        List<Op> ops = new ArrayList<>();
        writes.forEach(write -> ops.addAll(write.ops()));
        super.multi(
                ops,
                (code, _, _, _) -> {
                    try {
                        finish(writes, Code.get(code));
                    } finally {
                        afterwards.run();
                    }
                },
                null);
    }

    private void finish(List<Write> writes, Code code) {
        boolean isRefusal =
                code == Code.BADVERSION || code == Code.NONODE || code == Code.NODEEXISTS || code == Code.NOTEMPTY;
        for (Write write : writes) {
            if (isRefusal && writes.size() > 1) {
                send(List.of(write), () -> {});
            } else {
                write.onOutcome().accept(code);
            }
        }
    }
}
