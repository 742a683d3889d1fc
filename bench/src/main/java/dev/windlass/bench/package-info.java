/** Benchmarks that reach a cluster over HTTP alone, and check every answer that they get. */
package dev.windlass.bench;
