package dev.windlass.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a retraction would leave of the rings whose links it matches.
 *
 * @param links how many distinct links match, whether they bind or not. Null past 100,000.
 * @param complete whether every piece is listed, as it is if those rings hold at most 100,000 accounts
 * @param pieces the rings that they would become, the largest first
 * @param rest their other accounts, which may or may not stay together
 */
public record Preview(@Nullable Integer links, boolean complete, List<Piece> pieces, long rest) {
    /** A ring as it would be. */
    public record Piece(String label, long size) {}
}
