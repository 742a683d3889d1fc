package dev.windlass.engine.protocol;

/**
 * What a node is to do about partitions that it does not serve. It keeps any other copy on its disk as it is.
 *
 * @param follow those whose standby it is
 * @param load those that it is about to take over, and so is to follow in memory
 * @param delete those whose copies nobody needs any more
 * @param turnToOpen whether it may open the journals of those that it has been given, in a cluster too large for all to do so at once
 */
public record Duties(int[] follow, int[] load, int[] delete, boolean turnToOpen) {
    public static final Duties NONE = new Duties(new int[0], new int[0], new int[0], false);

    public Duties withTurnToOpen(boolean turn) {
        return new Duties(follow, load, delete, turn);
    }
}
