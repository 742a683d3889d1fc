package dev.windlass.checker.verify;

/** What a violation breaks. The manual's page on the checker lists the checks behind each. */
public enum Promise {
    /** A window holds exactly its accepted links, each once. */
    EXACT_LINKS,
    /** A window shows exactly the components of all accepted links up to its end. */
    EXACT_COMPONENTS,
    /** Windows are published in order, only once closed, and no read goes back. */
    WINDOW_ORDER,
    /** A read uses one whole window, the one that it names. */
    ONE_WINDOW,
    /** A key has one verdict and one body. */
    ONE_VERDICT,
    /** A link is accepted unless the stated reason to reject it is true. */
    TRUE_REASONS,
    /** A window that should be kept can be read. */
    RETENTION,
    /** A failure, a refusal or a lagging Kafka partition, does not make links late. */
    OUTAGE,
    /** A named writer is not forgotten, and no window closes that its mark has not passed. */
    WRITERS,
    /** A restored cluster answers as the original did, and carries on from there. */
    RESTORE,
    /** The sink's topic has each window's changes once and in order. */
    SINK,
    /** Status names what blocks an overdue window. */
    STATUS,
    /** Replies have the documented form. */
    PROTOCOL,
    /** Verdicts and windows come, within the limits given. */
    PROGRESS,
    /** Not a promise of the product: the run checked too little to count as a pass. */
    COVERAGE
}
