package dev.windlass.engine.sets;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.SetsView.Position;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RunsTest {
    private static final long FAR = 1L << 40;

    @Test
    void aFewFarKeysDoNotWidenTheDenseOnesBeforeThem() {
        long[] keys = LongStream.concat(LongStream.range(0, 900), LongStream.of(FAR, 2 * FAR, 3 * FAR))
                .toArray();
        byte[] blocks = pack(keys);

        assertThat(blocks.length).isLessThan(pack(Arrays.copyOf(keys, 900)).length + 100);
        assertThat(keysIn(blocks)).isEqualTo(Arrays.stream(keys).boxed().toList());
    }

    @Test
    void scatteredKeysStillFillTheirBlocks() {
        long[] keys = LongStream.range(-1_024, 1_024).map(key -> key << 52).toArray();

        assertThat(runOf(keys).blocks()).isEqualTo(2);
    }

    @Test
    void allRunsAreMergedLaterWhileReplacedTimesTakeTheRoomAnyway() {
        Run largest = runOfDenseKeys(100_000);
        List<Run> some = List.of(largest, runOfDenseKeys(70_000));
        List<Run> more = List.of(largest, runOfDenseKeys(70_000), runOfDenseKeys(40_000));

        assertThat(Merge.choose(some, false, 0, Long.MAX_VALUE)).isEqualTo(some);
        assertThat(Merge.choose(some, false, largest.bytes(), Long.MAX_VALUE)).isEmpty();
        assertThat(Merge.choose(more, false, 100 * largest.bytes(), Long.MAX_VALUE))
                .isEqualTo(more);
    }

    /** A read that went through the earlier texts would make paging through all of them quadratic. */
    @Test
    void aReadBeginsAtTheBlockOfItsTextAmongManyOfOneValue() {
        RunStore store = new RunStore(new PagePool(64, Long.MAX_VALUE, Arena.ofAuto()), Folder.NONE, "sets", _ -> {});
        Entries entries = new Entries();
        for (int entry = 0; entry < 3_000; entry++) {
            byte[] text = textOf(entry);
            entries.add(7, entry / 1_000, 1, 1 + entry % 3, text, 0, text.length);
        }
        Run run = store.add(store.pack(entries), 0);

        try (RunStore.Reader reader = store.new Reader(run)) {
            for (int entry = 0; entry < 3_000; entry++) {
                assertThat(reader.seek(new Position(7, entry / 1_000, textOf(entry))))
                        .isEqualTo(Math.max(0, entry - 1) / store.blockEntries());
            }
        }
    }

    private static byte[] textOf(int number) {
        return "%04d".formatted(number).getBytes(UTF_8);
    }

    private static Run runOfDenseKeys(int count) {
        return runOf(LongStream.range(0, count).toArray());
    }

    private static Run runOf(long[] keys) {
        Run run = Run.emptyAt(0, Run.IN_MEMORY, 0);
        run.extend(pack(keys));
        return run;
    }

    private static byte[] pack(long[] keys) {
        Entries entries = new Entries();
        for (long key : keys) {
            entries.add(key, key & 7, 1, 1, new byte[0], 0, 0);
        }
        return new BlockCodec().pack(entries, keys.length, BlockCodec.MAX_ENTRIES);
    }

    private static List<Long> keysIn(byte[] blocks) {
        List<Long> keys = new ArrayList<>();
        for (int start = 0;
                start < blocks.length;
                start += BlockCodec.Header.at(blocks, start).bytes()) {
            Entries block = new Entries();
            new BlockCodec().unpack(Arrays.copyOfRange(blocks, start, blocks.length + Bits.SLACK_BYTES), block);
            Arrays.stream(block.keys, 0, block.size).forEach(keys::add);
        }
        return keys;
    }
}
