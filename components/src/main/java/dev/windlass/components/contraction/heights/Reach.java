package dev.windlass.components.contraction.heights;

/**
 * How far the searches of a {@link Proof} may go. It never changes a result.
 *
 * @param smallRing a ring below this size gets no tree. All of it leaves, and is joined anew.
 * @param firstVisits how many accounts a search sees before it asks for a tree, or waits for one that is growing
 * @param mostVisits how many it sees at most. If two parts of a ring are both larger, the proof is given up.
 * @param mostHeld about how many all searches of one partition may have seen, before the younger ones are put off
 */
public record Reach(int smallRing, int firstVisits, int mostVisits, int mostHeld) {}
