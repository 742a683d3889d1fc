package dev.windlass.cluster.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.windlass.engine.platform.Scratch;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MappedScratchTest {
    @TempDir
    Path directory;

    private record Filled(Scratch.Region region, List<MemorySegment> blocks, byte pattern) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void blocksStartZeroedAndNeverOverlap(long seed) throws IOException {
        Random random = new Random(seed);
        MappedScratch scratch = new MappedScratch(directory);
        List<Filled> open = new ArrayList<>();
        for (int step = 1; step <= 120; step++) {
            open.add(new Filled(scratch.open(), new ArrayList<>(), (byte) step));
            for (int i = 0; i < 3; i++) {
                Filled filled = open.get(random.nextInt(open.size()));
                int bytes = random.nextInt(1 << random.nextInt(22));
                MemorySegment block = filled.region.allocate(bytes);
                assertThat(block.byteSize()).isEqualTo(bytes);
                assertThat(block.address() % Long.BYTES).isZero();
                assertHoldsOnly(block, (byte) 0);
                filled.blocks.add(block.fill(filled.pattern));
            }
            if (random.nextBoolean()) {
                checkAndClose(open.remove(random.nextInt(open.size())));
            }
        }
        open.forEach(MappedScratchTest::checkAndClose);
        assertThat(scratch.slabCount()).isZero();
    }

    @Test
    void regionsShareMappingsAndLeaveNoFiles() throws IOException {
        Files.createFile(directory.resolve("left-by-a-crash"));
        MappedScratch scratch = new MappedScratch(directory);
        Scratch.Region unused = scratch.open();
        assertThat(scratch.slabCount()).isZero();
        List<Scratch.Region> regions = new ArrayList<>(List.of(unused));
        for (int i = 0; i < 2_100; i++) {
            regions.add(scratch.open());
            regions.getLast().allocate(64 << 10);
        }
        assertThat(scratch.slabCount()).isEqualTo(2);
        assertThat(directory).isEmptyDirectory();
        regions.forEach(Scratch.Region::close);
    }

    @Test
    void aClosedRegionCannotTouchItsPagesNextOwner() throws IOException {
        MappedScratch scratch = new MappedScratch(directory);
        try (Scratch.Region other = scratch.open()) {
            other.allocate(1);
            Scratch.Region region = scratch.open();
            MemorySegment block = region.allocate(8);
            region.close();
            assertThatIllegalStateException().isThrownBy(() -> block.set(JAVA_LONG, 0, 1));
            assertThatIllegalStateException().isThrownBy(() -> region.allocate(8));
        }
    }

    private static void checkAndClose(Filled filled) {
        filled.blocks.forEach(block -> assertHoldsOnly(block, filled.pattern));
        filled.region.close();
    }

    private static void assertHoldsOnly(MemorySegment block, byte value) {
        byte[] expected = new byte[(int) block.byteSize()];
        Arrays.fill(expected, value);
        assertThat(Arrays.mismatch(block.toArray(JAVA_BYTE), expected)).isEqualTo(-1);
    }
}
