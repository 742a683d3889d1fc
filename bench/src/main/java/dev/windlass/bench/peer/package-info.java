/** Other ways to keep components, timed on the same windows. */
package dev.windlass.bench.peer;
