package dev.windlass.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Schema;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * A job that recurses without end overflows the stack in its deepest call, which may be in the middle of a write to a
 * table. Its node lives on, so the published windows must read as before, both at once and after the roll-back.
 */
class StackOverflowTest {
    private static final TableSpec TABLE = new TableSpec("table", 2);
    private static final JobPlan JOB = new JobPlan(Schema.of(Long.class), List.of(), List.of(TABLE));
    private static final byte[] TEXT = {1, 2, 3};

    /** One more makes the index grow. */
    private static final int KEYS = 46;

    /** Runs in a JVM of its own that only interprets, because compiled code inlines the calls that could overflow. */
    @Test
    void aWriteThatIsCutShortAtAnyCallLeavesPublishedRowsAlone() throws IOException, InterruptedException {
        Process sweep = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xint",
                        "-Xss256k",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Sweep.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(sweep.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(sweep.waitFor()).as(output).isZero();
    }

    /** Makes each write with less and less stack to spare. */
    static final class Sweep {
        private static final int MAX_SPARE_FRAMES = 100;

        private int framesToUnwind;

        public static void main(String[] arguments) {
            List<Consumer<Table>> writes = List.of(
                    table -> table.set(3, 1, -1), table -> table.insert(KEYS), table -> table.insert(3, TEXT, 0, 3));
            for (Consumer<Table> write : writes) {
                int overflows = 0;
                for (int spareFrames = MAX_SPARE_FRAMES; spareFrames >= 0; spareFrames--) {
                    overflows += new Sweep().overflows(write, spareFrames) ? 1 : 0;
                }
                assertThat(overflows).isBetween(1, MAX_SPARE_FRAMES);
            }
        }

        private boolean overflows(Consumer<Table> write, int spareFrames) {
            CarriedState state =
                    new CarriedState(JOB, 0, 1, new PagePool(256, Long.MAX_VALUE, Arena.ofAuto()), Folder.NONE);
            Table table = state.table(TABLE);
            state.enter(0, 0);
            for (int key = 0; key < KEYS; key++) {
                table.set(table.insert(key), 1, 100 + key);
            }
            state.enter(1, 0);
            framesToUnwind = spareFrames;
            boolean overflowed = !descend(write, table);
            assertThatWindowIsWhole(state, 0);
            state.rollBackTo(Version.endOf(0));
            assertThatWindowIsWhole(state, 0);
            state.enter(1, 0);
            assertThatWindowIsWhole(state, 1);
            return overflowed;
        }

        /** Recurses to the end of the stack, goes back some frames, and tells whether the write fitted there. */
        @SuppressWarnings("InfiniteRecursion")
        private boolean descend(Consumer<Table> write, Table table) {
            try {
                return descend(write, table);
            } catch (StackOverflowError atTheEnd) {
                if (framesToUnwind-- > 0) {
                    throw atTheEnd;
                }
                try {
                    write.accept(table);
                    return true;
                } catch (StackOverflowError _) {
                    return false;
                }
            }
        }

        private static void assertThatWindowIsWhole(CarriedState state, long window) {
            TableView rows = state.read(window, view -> view.table(TABLE));
            assertThat(rows.size()).isEqualTo(KEYS);
            for (int key = 0; key < KEYS; key++) {
                assertThat(rows.find(key)).as("slot of key " + key).isEqualTo(key);
                assertThat(rows.get(key, 1)).as("value of key " + key).isEqualTo(100 + key);
            }
        }
    }
}
