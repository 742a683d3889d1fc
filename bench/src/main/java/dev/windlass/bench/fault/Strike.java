package dev.windlass.bench.fault;

/**
 * A fault that was injected before a window's close. Times are those of {@link System#nanoTime}.
 *
 * @param beginNanos a moment before the fault, so that the calls which it caught in flight were due later
 * @param returnNanos when its victims were started or woken
 */
public record Strike(Fault fault, long window, long beginNanos, long returnNanos) {}
