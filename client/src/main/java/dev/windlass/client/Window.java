package dev.windlass.client;

/**
 * The facts about one published window. Times are milliseconds since 1970.
 *
 * @param links this window's accepted links, repeats included
 * @param accounts all accounts so far
 * @param components all components at this window's end
 * @param retractions those that took effect in this window
 * @param totalRetractions those of this window and all earlier ones
 */
public record Window(
        long window,
        long start,
        long end,
        long links,
        long accounts,
        long components,
        int supersteps,
        long closedAt,
        long publishedAt,
        long retractions,
        long totalRetractions) {}
