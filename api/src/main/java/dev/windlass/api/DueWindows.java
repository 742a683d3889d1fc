package dev.windlass.api;

/**
 * Lets a job ask for a pass in a window that no cluster may skip, however far behind it is. Each such pass takes time, so the job must stop
 * asking some while after its last input. It must also declare {@link Finish#WAKE}.
 *
 * @param total a sum that the job publishes only through these methods, once in a pass and from one partition
 */
public record DueWindows(Aggregate total) implements Declaration {
    /** Stands for no window. */
    public static final long NEVER = Long.MAX_VALUE;

    @Override
    public String name() {
        return "due-windows";
    }

    /** Like {@link Finish#wakeAt}. No pass before that window will ask for an earlier one. */
    public void ask(Finish finish, long window) {
        finish.wakeAt(window);
        finish.publish(total, window == NEVER ? 0 : window + 1);
    }

    /** Like {@link #ask}, but the next pass with input may ask for an earlier window. */
    public void askUntilInputComes(Finish finish, long window) {
        finish.wakeAt(window);
        finish.publish(total, ~window);
    }

    /** Returns the window that a value of the total asks for. */
    public static long windowOf(long value) {
        return value == 0 ? NEVER : dependsOnInput(value) ? ~value : value - 1;
    }

    public static boolean dependsOnInput(long value) {
        return value < 0;
    }
}
