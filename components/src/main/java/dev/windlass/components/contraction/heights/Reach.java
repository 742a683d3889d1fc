package dev.windlass.components.contraction.heights;

/**
 * How far the searches of a {@link Proof} may go. It never changes a result.
 *
 * @param smallRing a ring below this size gets no tree. All of it leaves, and is joined anew.
 * @param firstVisits how many accounts a search sees before it asks for a tree, or waits for one that is growing
 * @param mostVisits how many it sees at most. If two parts of a ring are both larger, and too large for a region, the proof is given up.
 * @param mostHeld about how many all searches of one partition may have seen, before the younger ones are put off
 * @param mostOfPiece how many accounts of each partition a {@link Region} may take when it carries a long search on, or 0 if none does
 */
public record Reach(int smallRing, int firstVisits, int mostVisits, int mostHeld, int mostOfPiece) {}
