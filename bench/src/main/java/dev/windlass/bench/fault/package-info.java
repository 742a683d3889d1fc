/** Faults that a benchmark injects into its own local cluster, and what they cost. */
package dev.windlass.bench.fault;
