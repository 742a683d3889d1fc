/** A client for the calls that the benchmarks make, which asks another node whenever one gives no answer. */
package dev.windlass.bench.http;
