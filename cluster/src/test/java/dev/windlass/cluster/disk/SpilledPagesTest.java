package dev.windlass.cluster.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.page.PageLog;
import dev.windlass.engine.page.PagePool;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whenever a real file is harmed, a read gives the right value or reports damage. */
class SpilledPagesTest {
    private static final int LONGS_PER_PAGE = PagePool.DEFAULT_PAGE_BYTES / Long.BYTES;
    private static final int PAGES = 4;
    private static final int LONGS = PAGES * LONGS_PER_PAGE;

    private final PagePool pool = new PagePool(PagePool.DEFAULT_PAGE_BYTES, Long.MAX_VALUE, Arena.ofAuto());
    private Path file;
    private PageLog log;
    private boolean damaged;

    /** Each leaves the file's first page alone. */
    enum Harm {
        CUT_SHORT,
        ZEROED,
        FLIPPED,
        PAGE_REPEATED;

        byte[] of(byte[] bytes) {
            int pageBytes = bytes.length / PAGES;
            switch (this) {
                case CUT_SHORT -> bytes = Arrays.copyOf(bytes, pageBytes);
                case ZEROED -> Arrays.fill(bytes, pageBytes, bytes.length, (byte) 0);
                case FLIPPED -> bytes[pageBytes + pageBytes / 2] ^= 1;
                case PAGE_REPEATED -> System.arraycopy(bytes, 0, bytes, pageBytes, pageBytes);
            }
            return bytes;
        }
    }

    @BeforeEach
    void spillAll(@TempDir Path directory) {
        file = directory.resolve("log.0");
        log = new PageLog(pool, new LocalFolder(directory, () -> {}), "log", _ -> damaged = true);
        appendAndSpill(0, LONGS);
    }

    @AfterEach
    void close() {
        log.close();
        assertThat(pool.usedBytes()).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void harmJustAfterAPageWasReadGivesNoWrongValue(Harm harm) throws IOException {
        readAll();
        Files.write(file, harm.of(Files.readAllBytes(file)));

        assertThat(log.getLong(1)).isOne();
        assertThat(damaged).isFalse();
        assertDamaged(this::readAll);
    }

    @ParameterizedTest
    @EnumSource
    void aRollBackTakesNoHarmedByteBackIntoMemory(Harm harm) throws IOException {
        readAll();
        Files.write(file, harm.of(Files.readAllBytes(file)));

        assertDamaged(() -> log.truncate((2L * LONGS_PER_PAGE - 1) * Long.BYTES));
    }

    @Test
    void aPageThatIsWrittenAgainIsNeverReadAsItWasBefore() throws IOException {
        readAll();
        byte[] before = Files.readAllBytes(file);
        log.truncate(LONGS_PER_PAGE * Long.BYTES);
        appendAndSpill(LONGS + LONGS_PER_PAGE, 2 * LONGS);
        assertThat(log.getLong(LONGS - 1)).isEqualTo(2 * LONGS - 1);

        Files.write(file, before);
        assertDamaged(() -> log.getLong(LONGS_PER_PAGE));
    }

    @Test
    void aStrayFileIsLeftAlone() throws IOException {
        Path stray = Files.copy(file, file.resolveSibling("log.0.bak"));
        for (int page = PAGES; page <= 1_024; page++) {
            appendAndSpill(0, LONGS_PER_PAGE);
        }
        log.dropBefore(log.end());

        assertThat(file).doesNotExist();
        assertThat(stray).exists();
    }

    private void appendAndSpill(long from, long to) {
        log.append(LongStream.range(from, to).toArray());
        for (long page = 0; page < (to - from) / LONGS_PER_PAGE; page++) {
            assertThat(log.spill()).isTrue();
        }
    }

    private void readAll() {
        for (long index = 0; index < LONGS; index++) {
            assertThat(log.getLong(index)).isEqualTo(index);
        }
    }

    private void assertDamaged(Runnable read) {
        assertThatThrownBy(read::run).isInstanceOf(EngineException.class);
        assertThat(damaged).isTrue();
    }
}
