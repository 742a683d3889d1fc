/** The benchmarks, the cluster that they run against, and their reports. */
package dev.windlass.bench.run;
