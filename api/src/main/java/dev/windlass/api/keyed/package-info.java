/**
 * Loops that are written for one key at a time, on primitives, strings and records.
 *
 * <p>{@link dev.windlass.api.keyed.KeyedLoop} defines such a loop and states its contract, {@link
 * dev.windlass.api.keyed.Key} is what its functions see, and a {@link dev.windlass.api.keyed.Store} holds results. A
 * {@link dev.windlass.api.keyed.SetStore} carries a set for each key, such as the neighbours in a growing graph. All of
 * it is built on the public {@link dev.windlass.api.Loop}, and all data stays in rows between calls.
 */
package dev.windlass.api.keyed;
