package dev.windlass.engine.protocol;

import dev.windlass.engine.ClockMode;

/**
 * How far the windows have come. All of it is durable before any node hears of it.
 *
 * @param epoch the current plan's
 * @param firstOpen every earlier window is closed
 * @param published this window and all earlier ones are published
 */
public record Progress(long epoch, ClockMode clock, long firstOpen, long published) {}
