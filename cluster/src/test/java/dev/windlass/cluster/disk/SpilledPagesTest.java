package dev.windlass.cluster.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.page.PageLog;
import dev.windlass.engine.page.PagePool;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A real file that is harmed under its mapping gives neither a wrong value nor a fault that ends the process. */
class SpilledPagesTest {
    private static final int LONGS_PER_PAGE = PagePool.DEFAULT_PAGE_BYTES / Long.BYTES;
    private static final int HARMED = 2 * LONGS_PER_PAGE;

    private boolean damaged;

    @ParameterizedTest
    @CsvSource({"false,true", "false,false", "true,false", "true,true"})
    void harmIsFoundWhetherOrNotThePageHasBeenRead(boolean cutShort, boolean readBefore, @TempDir Path directory)
            throws IOException {
        PagePool pool = new PagePool(PagePool.DEFAULT_PAGE_BYTES, Long.MAX_VALUE, Arena.ofAuto());
        try (PageLog log = new PageLog(pool, new LocalFolder(directory, () -> {}), "log", () -> damaged = true)) {
            log.append(LongStream.range(0, 4 * LONGS_PER_PAGE).toArray());
            for (int page = 0; page < 4; page++) {
                assertThat(log.spill()).isTrue();
            }
            long read = readBefore ? HARMED : 1;
            assertThat(log.getLong(read)).isEqualTo(read);
            try (RandomAccessFile file =
                    new RandomAccessFile(directory.resolve("log.0").toFile(), "rw")) {
                if (cutShort) {
                    file.setLength(HARMED * Long.BYTES);
                } else {
                    file.seek(HARMED * Long.BYTES);
                    file.write(1);
                }
            }
            log.forgetChecks();

            assertThat(log.getLong(1)).isOne();
            assertThatThrownBy(() -> log.getLong(HARMED)).isInstanceOf(EngineException.class);
            assertThat(damaged).isTrue();
        }
        assertThat(pool.usedBytes()).isZero();
    }
}
