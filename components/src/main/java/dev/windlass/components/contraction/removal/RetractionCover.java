package dev.windlass.components.contraction.removal;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.api.unstable.CoveringInput;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.link.RowType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tells the engine which accepted links a retraction covers, so that its {@code until} is put after all of them. It
 * compares only hashes, since a false match merely makes the {@code until} later.
 */
final class RetractionCover implements CoveringInput.Cover {
    static final CoveringInput DECLARATION =
            new CoveringInput(rows -> rows.width() == IdCover.WIDTH ? new IdCover(rows) : new RetractionCover(rows));

    private final KeyedRows accounts = new KeyedRows(1);
    private final KeyedRows pairs = new KeyedRows(1);
    private final KeyedRows links = new KeyedRows(1);

    private final @Nullable Seen seen;

    private RetractionCover(Rows retraction) {
        seen = RetractionRows.summaryIn(retraction, 0).seen();
        for (int row = 1; row < retraction.size(); row++) {
            long src = retraction.get(row, RetractionRows.SRC);
            long pair = pairOf(src, retraction.get(row, RetractionRows.DST));
            byte[] kind = RetractionRows.kind(retraction, row);
            var _ = switch (RowType.of(retraction, row)) {
                case RETRACTED_ACCOUNT -> accounts.insert(src);
                case RETRACTED_PAIR -> pairs.insert(pair);
                default -> links.insert(withKind(pair, kind, 0, kind.length));
            };
        }
    }

    @Override
    public boolean includes(Rows records, int row) {
        if (RowType.of(records, row) != RowType.LINK) {
            return false;
        }
        long src = LinkEnd.SRC.key(records, row);
        long dst = LinkEnd.DST.key(records, row);
        int kindOffset = LinkRows.kindOffset(records, row);
        int kindLength = LinkRows.kindLength(records, row);
        long time = LinkRows.time(records, row);
        return has(accounts, src)
                || has(accounts, dst)
                || has(pairs, pairOf(src, dst))
                || (links.size() > 0 && has(links, withKind(pairOf(src, dst), records.bytes(), kindOffset, kindLength)))
                || (seen != null
                        && seen.covers(time, time)
                        && seen.isFor(Arrays.copyOfRange(records.bytes(), kindOffset, kindOffset + kindLength)));
    }

    private static boolean has(KeyedRows keys, long key) {
        return keys.size() > 0 && keys.find(key) != KeyedRows.ABSENT;
    }

    private static long pairOf(long one, long other) {
        return Keys.mix(Keys.mix(Math.min(one, other)) + Math.max(one, other));
    }

    private static long withKind(long pair, byte[] bytes, int offset, int length) {
        return pair + Keys.hash(bytes, offset, length);
    }
}
