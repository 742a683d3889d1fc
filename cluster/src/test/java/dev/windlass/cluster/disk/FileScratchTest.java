package dev.windlass.cluster.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.platform.Scratch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileScratchTest {
    @TempDir
    Path directory;

    private record Filled(Scratch.Region region, Map<Long, byte[]> pieces) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyPieceOfEveryRegionReadsBack(long seed) throws IOException {
        Random random = new Random(seed);
        FileScratch scratch = new FileScratch(directory);
        List<Filled> open = new ArrayList<>();
        for (int step = 1; step <= 120; step++) {
            open.add(new Filled(scratch.open(), new LinkedHashMap<>()));
            for (int i = 0; i < 3; i++) {
                Filled filled = open.get(random.nextInt(open.size()));
                byte[] bytes = new byte[2 + random.nextInt(1 << random.nextInt(20))];
                random.nextBytes(bytes);
                filled.pieces.put(
                        filled.region.append(bytes, bytes.length - 1), Arrays.copyOf(bytes, bytes.length - 1));
            }
            if (random.nextBoolean()) {
                checkAndClose(open.remove(random.nextInt(open.size())));
            }
        }
        open.forEach(FileScratchTest::checkAndClose);
    }

    @Test
    void regionsLeaveNoFiles() throws IOException {
        Files.createFile(directory.resolve("left-by-a-crash"));
        try (Scratch.Region region = new FileScratch(directory).open()) {
            region.append(new byte[8], 8);
            assertThat(directory).isEmptyDirectory();
        }
    }

    @Test
    void mappedMemoryKeepsWhatIsWrittenAndLeavesNoFile() throws IOException {
        MemorySegment memory = new FileScratch(directory).mappedMemory().allocate(100_000);
        memory.set(JAVA_BYTE, 99_999, (byte) 7);

        assertThat(memory.asSlice(99_998).toArray(JAVA_BYTE)).containsExactly(0, 7);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void aClosedRegionCannotBeUsed() throws IOException {
        Scratch.Region region = new FileScratch(directory).open();
        long position = region.append(new byte[8], 8);
        region.close();

        assertThatThrownBy(() -> region.read(position, 8)).isInstanceOf(UncheckedIOException.class);
        assertThatIllegalStateException().isThrownBy(() -> region.append(new byte[8], 8));
    }

    @Test
    @Timeout(60)
    void aDiskThatTakesNoNewFileIsReportedUntilItDoes() throws IOException, InterruptedException {
        Path place = directory.resolve("scratch");
        FileScratch scratch = new FileScratch(place);
        assertThat(scratch.isRefusingFiles()).isFalse();

        Files.delete(place);
        Files.createFile(place);
        assertThatThrownBy(() -> scratch.open().append(new byte[8], 8)).isInstanceOf(UncheckedIOException.class);
        assertThat(scratch.isRefusingFiles()).isTrue();

        Files.delete(place);
        while (scratch.isRefusingFiles()) {
            Thread.sleep(20);
        }
        assertThat(place).isEmptyDirectory();
    }

    private static void checkAndClose(Filled filled) {
        filled.pieces.forEach(
                (position, bytes) -> assertThat(Arrays.mismatch(filled.region.read(position, bytes.length), bytes))
                        .isEqualTo(-1));
        filled.region.close();
    }
}
