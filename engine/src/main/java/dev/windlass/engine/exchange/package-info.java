/** Carries each superstep's messages to their partitions, and is the barrier and the global sum as well. */
package dev.windlass.engine.exchange;
