package dev.windlass.engine.coordinator;

import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.wire.Deflated;
import dev.windlass.engine.wire.StoredFormat;
import java.util.List;
import java.util.zip.Deflater;

/**
 * One of the {@link HistoryPages}. Every voter holds all pages in its heap, and consecutive commits differ in few bytes, so a page
 * is stored {@linkplain Deflated compressed}.
 */
record HistoryPage(List<Commit> commits) {
    private static final StoredFormat<HistoryPage> PLAIN =
            new StoredFormat<>("window history", HistoryPage.class, "HistoryPage");

    static HistoryPage decode(byte[] stored) {
        return PLAIN.decode(Deflated.plainOf(stored));
    }

    byte[] encode() {
        return Deflated.of(PLAIN.encode(this), Deflater.DEFAULT_COMPRESSION);
    }
}
