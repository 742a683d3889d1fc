package dev.windlass.checker.history;

/**
 * Which node answered, by its place among the URLs that the run has met, and when the client asked and had the answer.
 * Like all times in a history, these are microseconds since 1970 on the checker's own clock, which never steps.
 */
public record Call(int node, long startUs, long endUs) {}
