package dev.windlass.api;

import java.util.List;

/**
 * A closed window that waits behind the running one. A cluster that is behind would spend as many supersteps on each of those as on any
 * other, and might never catch up. So an {@linkplain dev.windlass.api.Stream.Windowed#iterateIncrementally incremental} job that
 * declares {@link #SHARING} may let them share one loop:
 *
 * <ol>
 *   <li>The loop reads their input from {@link Superstep#laterWindows}, and works out in its supersteps what each will change. It keeps
 *       that in loop state or trailing messages, because the carried state still belongs to its own window.
 *   <li>In its last superstep it says how many of them it can {@linkplain Superstep#shareWith finish}.
 *   <li>After its own finish, the engine moves the carried state on to each of them in turn, and calls {@link Loop#finishLater}.
 * </ol>
 *
 * <p>Each is then published and read like any other window. The engine may finish fewer, and runs the rest by loops of their own.
 *
 * @param input this partition's batches for the window's first pass, which must not be changed
 * @param hasLastInput whether this partition has no further input for the window
 */
public record LaterWindow(long window, List<Rows> input, boolean hasLastInput) {
    /** The aggregate through which {@link Superstep#shareWith} reports its number. */
    public static final Aggregate SHARING = Aggregate.min("sharing-windows");
}
