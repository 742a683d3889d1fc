package dev.windlass.engine.ingest;

import dev.windlass.engine.Limit;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.AttachmentWriter;
import dev.windlass.engine.log.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Writes a {@link Run}, one range of hashes after another. */
final class RunWriter {
    private static final int FIXED_DECISION_BYTES = 50;

    private final Fibers fibers;
    private final KeyFilter filter;
    private final int blockBytes;
    private final int pieceBytes;
    private final LongStream.Builder firstHashes = LongStream.builder();
    private final LongStream.Builder starts = LongStream.builder().add(0);
    private int largestBlockBytes;
    private long keys;
    private long oldestAt = Long.MAX_VALUE;
    private long newestAt = Long.MIN_VALUE;
    private long lastWindow = Long.MIN_VALUE;

    record Written(Attachment.Verdicts name, RunIndex index) {}

    private record Hashed(long hash, Decision decision) {}

    /** Creates a writer that adds every key it writes to {@code filter}, which must be empty. */
    RunWriter(Fibers fibers, Tuning tuning, KeyFilter filter) {
        this.fibers = fibers;
        this.blockBytes = tuning.limit(Limit.VERDICT_BLOCK_BYTES);
        this.pieceBytes = tuning.limit(Limit.FILTER_PIECE_BYTES);
        this.filter = filter;
    }

    /** Adds verdicts in any order, whose hashes are above all that came before. It leaves out those that have expired. */
    void add(List<Decision> decisions, Expiry expiry, AttachmentWriter out) {
        for (byte[] block : fibers.compute(() -> encode(sort(decisions, expiry)))) {
            starts.add(out.append(block).end());
            largestBlockBytes = Math.max(largestBlockBytes, block.length);
        }
    }

    Written finish(long id, int level, AttachmentWriter out) {
        Span pieces = out.append(filter.getPiece(0, pieceBytes));
        for (long offset = pieceBytes; offset < filter.bytes(); offset += pieceBytes) {
            pieces = pieces.covering(out.append(filter.getPiece(offset, pieceBytes)));
        }
        RunIndex index = new RunIndex(
                firstHashes.build().toArray(), starts.build().toArray(), largestBlockBytes, pieces, filter.bytes());
        Span place = out.append(RunIndex.FORMAT.encode(index));
        return new Written(new Attachment.Verdicts(id, level, keys, oldestAt, newestAt, lastWindow, place), index);
    }

    /**
     * Sorts verdicts by hash, and keeps each key's latest unless it has expired. A key is in two runs if its owner
     * failed between writing a run and the checkpoint after it.
     */
    private static List<Hashed> sort(List<Decision> decisions, Expiry expiry) {
        Map<String, Decision> byKey = LinkedHashMap.newLinkedHashMap(decisions.size());
        decisions.forEach(decision -> byKey.merge(decision.key(), decision, Decision::later));
        return byKey.values().stream()
                .filter(decision -> !expiry.covers(decision))
                .map(decision -> new Hashed(Decision.hashOf(decision.key()), decision))
                .sorted(Comparator.comparingLong(Hashed::hash))
                .toList();
    }

    private List<byte[]> encode(List<Hashed> sorted) {
        List<byte[]> blocks = new ArrayList<>();
        for (int next = 0; next < sorted.size(); ) {
            firstHashes.add(sorted.get(next).hash());
            List<Decision> block = new ArrayList<>();
            for (int bytes = 0; bytes < blockBytes && next < sorted.size(); next++) {
                Hashed hashed = sorted.get(next);
                count(hashed);
                block.add(hashed.decision());
                bytes += FIXED_DECISION_BYTES + hashed.decision().variableBytes();
            }
            blocks.add(Run.Block.FORMAT.encode(new Run.Block(block)));
        }
        return blocks;
    }

    private void count(Hashed hashed) {
        filter.add(hashed.hash());
        keys++;
        oldestAt = Math.min(oldestAt, hashed.decision().decidedAt());
        newestAt = Math.max(newestAt, hashed.decision().decidedAt());
        lastWindow = Math.max(lastWindow, hashed.decision().lastWindow());
    }
}
