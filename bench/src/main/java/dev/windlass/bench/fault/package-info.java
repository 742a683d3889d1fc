/** Faults that a benchmark injects into its own local cluster. */
package dev.windlass.bench.fault;
