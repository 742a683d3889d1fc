package dev.windlass.api;

/**
 * Whether the job has failed in an earlier attempt at a window. All that attempt's passes are undone, so the job cannot know by itself.
 * In a retry it should leave out all work that can wait, so that the window is published.
 */
public enum Retry {
    NONE,

    /**
     * The job has failed once, in a pass that it had {@linkplain Finish#wakeAt asked for}. The input comes in passes of the same size
     * as then, so if this attempt succeeds, the job's own work was at fault.
     */
    AFTER_OWN_WORK,

    /** The job has failed without having asked for a pass, or more than once. */
    AFTER_INPUT
}
