/** One seeded, single-threaded world: virtual time, threads that take turns, machines and the links between them. */
package dev.windlass.simulation.world;
