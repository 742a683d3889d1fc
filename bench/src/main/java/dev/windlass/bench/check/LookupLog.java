package dev.windlass.bench.check;

import dev.windlass.bench.http.Lookup;
import dev.windlass.bench.load.Spelling;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;

/** Keeps millions of answers as numbers outside the heap, so that the collector's pauses are not what is timed. One thread at a time uses it. */
public final class LookupLog {
    /** The only tag that an answer may have. */
    public static final String TAG = "fraud";

    private static final int BLOCK_BYTES = 8_192 * Claim.Accounts.FIELDS * Long.BYTES;

    /** Consecutive answers in one block that are all of the same window. */
    private static final class Run {
        final long window;
        final LongBuffer block;
        final int from;
        int to;

        Run(long window, LongBuffer block) {
            this.window = window;
            this.block = block;
            this.from = block.position();
        }
    }

    private final Spelling spelling;
    private final List<Run> runs = new ArrayList<>();
    private LongBuffer block = LongBuffer.allocate(0);

    public LookupLog(Spelling spelling) {
        this.spelling = spelling;
    }

    public void add(Lookup answer) {
        String label = answer.label();
        long tagged = answer.tags().getOrDefault(TAG, 0L);
        if ((label == null) != (answer.size() == 0) || answer.tags().size() != Long.signum(tagged)) {
            throw new WrongAnswer("a lookup gave " + answer);
        }
        if (!block.hasRemaining()) {
            block = ByteBuffer.allocateDirect(BLOCK_BYTES)
                    .order(ByteOrder.nativeOrder())
                    .asLongBuffer();
            runs.add(new Run(answer.window(), block));
        } else if (runs.getLast().window != answer.window()) {
            runs.add(new Run(answer.window(), block));
        }
        block.put(spelling.parse(answer.account()))
                .put(label == null ? 0 : spelling.parse(label))
                .put(answer.size())
                .put(tagged);
        runs.getLast().to = block.position();
    }

    public void fileWith(Audit audit, String source) {
        for (Run run : runs) {
            audit.add(new Claim.Accounts(
                    source, run.window, run.block.duplicate().clear().slice(run.from, run.to - run.from)));
        }
    }
}
