/**
 * One partition's carried state, with every kept window's view of it.
 *
 * <p>Windows are applied in ascending order. The latest ones can be rolled back, and the earliest ones forgotten. This
 * package knows nothing of durability: it hands out and applies {@link dev.windlass.engine.state.WindowChanges}.
 */
package dev.windlass.engine.state;
