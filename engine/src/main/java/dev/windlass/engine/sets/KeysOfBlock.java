package dev.windlass.engine.sets;

import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Unpacks the entries of single keys from a {@linkplain BlockCodec block}, which is several times quicker than unpacking all. */
final class KeysOfBlock {
    private final int count;
    private final Bits.Column hasStep;
    private final Bits.Column steps;
    private final Bits.Column highs;
    private final Bits.Column lows;
    private final Bits.Column firsts;
    private final Bits.Column hasEnd;
    private final Bits.Column ends;
    private final int[] texts;
    private final Bits.@Nullable Column textNumbers;

    /** How many distinct keys the block has after its first. */
    private final int stepCount;

    // The key that unpacking has reached, and how many of the block's keys came before it.
    private long key;
    private int passed;

    KeysOfBlock(byte[] block, Texts known) {
        ByteBuffer in = BlockCodec.littleEndian(block).position(BlockCodec.HEADER_BYTES);
        count = in.getShort(BlockCodec.COUNT);
        hasStep = Bits.Column.next(in, count);
        steps = hasStep.nextFlagged(in, count);
        highs = Bits.Column.next(in, count);
        lows = Bits.Column.next(in, count);
        firsts = Bits.Column.next(in, count);
        hasEnd = Bits.Column.next(in, count);
        ends = hasEnd.nextFlagged(in, count);
        texts = BlockCodec.readDistinct(in, known);
        textNumbers = texts.length == 1 ? null : Bits.Column.next(in, count);
        key = in.getLong(BlockCodec.FIRST_KEY);
        stepCount = hasStep.countOnes(count);
    }

    int keys() {
        return 1 + stepCount;
    }

    /** Passes all of the block's keys to a consumer. No entries can be unpacked afterwards. */
    void forEachKey(LongConsumer consumer) {
        consumer.accept(key);
        while (passed < stepCount) {
            key += steps.get(passed++);
            consumer.accept(key);
        }
    }

    /** Replaces the contents of {@code into} with the entries of one key. Keys must be asked for in ascending order. */
    void unpack(long wanted, Entries into) {
        long at = key;
        int next = passed;
        while (at < wanted && next < stepCount) {
            at += steps.get(next++);
        }
        key = at;
        passed = next;
        into.size = 0;
        if (key != wanted) {
            return;
        }
        int start = passed == 0 ? 0 : hasStep.placeOfOne(passed - 1);
        int end = hasStep.nextOne(start + 1, count);
        into.reserve(end - start);
        for (int i = start, nextEnd = hasEnd.countOnes(start); i < end; i++, into.size++) {
            into.keys[into.size] = key;
            into.values[into.size] = highs.get(i) << Integer.SIZE | lows.get(i);
            into.firsts[into.size] = firsts.get(i);
            into.ends[into.size] = (firsts.get(i) << 1) + (hasEnd.get(i) == 0 ? 0 : ends.get(nextEnd++));
            into.textNumbers[into.size] = texts[textNumbers == null ? 0 : (int) textNumbers.get(i)];
        }
    }
}
