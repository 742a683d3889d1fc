package dev.windlass.checker.history;

/** The calls that read a window. */
public enum ReadKind {
    WINDOW,
    ACCOUNT,
    LOOKUP,
    LABELS,
    LINKS,
    FULL_ACCOUNTS,
    OWN_LINKS,
    MEMBERS,
    TOP,
    PATH,
    SEARCH,
    HISTORY,
    MERGES,
    BUSIEST,
    TAGS,
    EVENTS,
    WATCH;

    /** Whether the recorder makes this read of every window, and not only of a sample. */
    public boolean coversEveryWindow() {
        return this == WINDOW || this == LINKS || this == MERGES || this == EVENTS || this == WATCH;
    }
}
