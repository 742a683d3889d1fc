/**
 * Seeded, uneven link traffic.
 *
 * <p>Every link of a {@link dev.windlass.traffic.Traffic} is a pure function of the seed, its window and its position,
 * so many processes can each send a share and another can regenerate it all. Links name accounts by a dense
 * <em>index</em>, which {@link dev.windlass.traffic.Ids} turns into the id that a cluster sees, and back.
 */
package dev.windlass.traffic;
