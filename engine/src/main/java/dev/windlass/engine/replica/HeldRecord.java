package dev.windlass.engine.replica;

import dev.windlass.api.HeapGate;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.state.WindowChanges;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A record of a state journal that waits to be applied. Its owner had room for one window's changes, and a replay must
 * do with the same. So a large record waits as it was stored, and only one is unpacked at a time, if the heap has room.
 *
 * @param outline the record without its rows
 */
record HeldRecord(
        StateRecord outline, long runBytes, boolean lacksRuns, Supplier<StateRecord> whole, MemoryAccount account) {
    /** Lets only one large record be unpacked at a time. It is static because the whole process shares one heap. */
    private static final ReentrantLock LARGE_TURN = new ReentrantLock();

    /** Unpacks a stored record. Call it only on a compute thread. */
    static HeldRecord of(byte[] stored, MemoryAccount account) {
        Supplier<StateRecord> unpack = () -> StateRecord.decode(stored);
        try (Turn turn = new Turn(account)) {
            StateRecord record = turn.during(unpack);
            return new HeldRecord(
                    withoutRows(record),
                    record.runBytes(),
                    record.lacksRuns(),
                    turn.isLarge() ? unpack : () -> record,
                    account);
        }
    }

    /** Passes the whole record to {@code consumer}, which must not keep it. Call it only on a compute thread. */
    void read(Consumer<StateRecord> consumer) {
        try (Turn turn = new Turn(account)) {
            consumer.accept(turn.during(whole));
        }
    }

    private static StateRecord withoutRows(StateRecord record) {
        List<WindowChanges> windows = record.windows().stream()
                .map(changes -> new WindowChanges(changes.window(), List.of(), List.of()))
                .toList();
        return new StateRecord(record.after(), record.pass(), windows, record.taken(), record.bytesBefore());
    }

    /** Takes {@link #LARGE_TURN} in the middle of unpacking, once the record turns out to be large. Its size is not known beforehand. */
    private static final class Turn implements HeapGate, AutoCloseable {
        private final MemoryAccount account;
        private final Reservation counted;
        private long unpackedBytes;

        Turn(MemoryAccount account) {
            this.account = account;
            this.counted = account.openGauge(Use.JOURNALS);
        }

        StateRecord during(Supplier<StateRecord> unpack) {
            return ScopedValue.where(HeapGate.CURRENT, this).call(unpack::get);
        }

        boolean isLarge() {
            return account.isLarge(unpackedBytes);
        }

        @Override
        @SuppressWarnings("LockNotBeforeTry") // close() releases the lock.
        public <T> T admit(long bytes, Supplier<T> maker) {
            if (!isLarge() && account.isLarge(unpackedBytes + bytes)) {
                LARGE_TURN.lock();
            }
            unpackedBytes += bytes;
            if (!isLarge()) {
                return maker.get();
            }
            counted.resize(unpackedBytes);
            return account.unpack(counted, bytes, maker);
        }

        @Override
        public void close() {
            if (isLarge()) {
                counted.close();
                LARGE_TURN.unlock();
            }
        }
    }
}
