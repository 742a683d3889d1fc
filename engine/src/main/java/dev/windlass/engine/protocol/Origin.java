package dev.windlass.engine.protocol;

/**
 * The backup that a cluster starts from. Until its window is published the cluster takes no input, and runs no window.
 *
 * @param backup tells one backup from another
 * @param empty whether the cluster has been found to hold no input; only then may pages be loaded
 * @param announced whether the status tells of the restore. It does not for a restore by release 0.3.0, since
 *     Kafka sources have committed for that cluster without naming it.
 */
public record Origin(long backup, long window, boolean empty, boolean announced) {}
