package dev.windlass.components.contraction.heights;

/**
 * The limits of a {@link Proof}'s searches. They affect speed and memory, and never a result.
 *
 * @param smallRing a ring below this size gets no tree. All its accounts leave, and are joined again by their remaining links.
 * @param firstVisits how many accounts a search sees before it asks for a tree, or waits for one that is growing
 * @param mostVisits how many accounts a search sees at most. If two parts of a ring are both larger, and too large for a region, the
 *     proof is given up.
 * @param mostHeld about how many accounts all searches of one partition may have seen, before the newer searches are put off
 * @param mostOfPiece how many accounts of each partition a {@link Region} may explore when it takes over a long search, or 0 if it
 *     takes none over
 */
public record Reach(int smallRing, int firstVisits, int mostVisits, int mostHeld, int mostOfPiece) {}
