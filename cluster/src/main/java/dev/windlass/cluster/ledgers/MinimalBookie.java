package dev.windlass.cluster.ledgers;

import io.netty.buffer.ByteBuf;
import java.util.PrimitiveIterator;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.ExitCode;
import org.apache.bookkeeper.bookie.LastAddConfirmedUpdateNotification;
import org.apache.bookkeeper.bookie.LedgerStorage;
import org.apache.bookkeeper.bookie.StateManager;
import org.apache.bookkeeper.common.util.Watcher;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;

/** Stubs out all of BookKeeper's interface except what version 2 of its protocol calls: adding, reading and fencing. */
abstract class MinimalBookie implements Bookie {
    private volatile boolean running;

    @Override
    public void start() {
        running = true;
    }

    @Override
    public boolean isRunning() {
        return running;
    }

    @Override
    public int shutdown() {
        running = false;
        return getExitCode();
    }

    @Override
    public int getExitCode() {
        return ExitCode.OK;
    }

    @Override
    public void join() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void forceLedger(long ledgerId, WriteCallback callback, Object connection) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setExplicitLac(ByteBuf entry, WriteCallback callback, Object connection, byte[] key) {
        throw new UnsupportedOperationException();
    }

    @Override
    public ByteBuf getExplicitLac(long ledgerId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getTotalDiskSpace() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getTotalFreeSpace() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long readLastAddConfirmed(long ledgerId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public PrimitiveIterator.OfLong getListOfEntriesOfLedger(long ledgerId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean waitForLastAddConfirmedUpdate(
            long ledgerId, long previous, Watcher<LastAddConfirmedUpdateNotification> watcher) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void cancelWaitForLastAddConfirmedUpdate(
            long ledgerId, Watcher<LastAddConfirmedUpdateNotification> watcher) {
        throw new UnsupportedOperationException();
    }

    @Override
    public StateManager getStateManager() {
        throw new UnsupportedOperationException();
    }

    @Override
    public LedgerStorage getLedgerStorage() {
        throw new UnsupportedOperationException();
    }
}
