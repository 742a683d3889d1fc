package dev.windlass.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a retraction would leave of the rings whose links it removes.
 *
 * @param links how many distinct links it would remove, whether they bind or not. Null if that is over 100,000.
 * @param complete whether every piece is listed, which is always so if those rings hold at most 100,000 accounts
 * @param pieces the rings that would remain, the largest first
 * @param rest how many accounts are in none of the listed pieces. They may or may not stay together.
 */
public record Preview(@Nullable Integer links, boolean complete, List<Piece> pieces, long rest) {
    /** A ring as it would be after the retraction. */
    public record Piece(String label, long size) {}
}
