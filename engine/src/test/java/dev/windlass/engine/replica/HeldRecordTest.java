package dev.windlass.engine.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.memory.Heap;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.state.Version;
import dev.windlass.engine.state.WindowChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeldRecordTest {
    private static final long HEAP_BYTES = 10_000_000;
    private static final int ROWS = 100_000;

    private long loopBytes;

    @Test
    void aLargeRecordIsCountedAndWaitsUntilTheNodesLoopLeavesRoom() {
        MemoryAccount account = new MemoryAccount(HEAP_BYTES, 1, new BesideLoop());
        byte[] stored = storedRecord();
        HeldRecord held = HeldRecord.of(stored, account);
        List<Long> counted = new ArrayList<>();

        loopBytes = HEAP_BYTES * 85 / 100;
        assertThatThrownBy(() -> HeldRecord.of(stored, account)).isInstanceOf(EngineException.class);
        assertThatThrownBy(() -> held.read(_ -> counted.add(0L))).hasMessageContaining("--memory");

        loopBytes = 0;
        held.read(_ -> counted.add(account.reservedBytes(Use.JOURNALS)));
        assertThat(counted).singleElement().matches(bytes -> bytes >= 2L * ROWS * Long.BYTES);
        assertThat(account.reservedBytes(Use.JOURNALS)).isZero();
    }

    @Test
    void aRecordOfManySmallWindowsIsStoredInLessThanTheirNamesTake() {
        String name = "a-table-with-a-usual-name";
        List<WindowChanges> windows = LongStream.range(0, 100)
                .mapToObj(window -> {
                    Rows added = new Rows(1);
                    added.add(window);
                    var table = new WindowChanges.TableChanges(name, added, new Rows(1));
                    return new WindowChanges(window, List.of(table), List.of());
                })
                .toList();

        byte[] stored = new StateRecord(Version.EMPTY, 0, windows, null, 0).encode();

        assertThat(stored.length).isLessThan(windows.size() * name.length());
        List<Long> keys = new ArrayList<>();
        HeldRecord.of(stored, MemoryAccount.unlimited())
                .read(record -> record.windows()
                        .forEach(changes ->
                                keys.add(changes.tables().getFirst().added().get(0, 0))));
        assertThat(keys).isEqualTo(LongStream.range(0, 100).boxed().toList());
    }

    private static byte[] storedRecord() {
        Rows added = new Rows(2);
        LongStream.range(0, ROWS).forEach(added::add);
        var changes =
                new WindowChanges(0, List.of(new WindowChanges.TableChanges("table", added, new Rows(2))), List.of());
        return new StateRecord(Version.EMPTY, 0, List.of(changes), null, 0).encode();
    }

    private final class BesideLoop implements Heap {
        @Override
        public long maxBytes() {
            return HEAP_BYTES;
        }

        @Override
        public long usedBytes() {
            return loopBytes;
        }

        @Override
        public long olderBytes() {
            return loopBytes;
        }

        @Override
        public void collect() {}
    }
}
