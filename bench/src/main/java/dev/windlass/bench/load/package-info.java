/** Turns traffic into requests, and sends them at full speed or at a fixed rate. */
package dev.windlass.bench.load;
