package dev.windlass.engine.protocol;

/**
 * The backup that a cluster starts from. Until its window is published the cluster takes no input, and runs no window.
 *
 * @param backup tells one backup from another
 * @param empty whether the cluster has been found to hold no input; only then may pages be loaded
 */
public record Origin(long backup, long window, boolean empty) {}
