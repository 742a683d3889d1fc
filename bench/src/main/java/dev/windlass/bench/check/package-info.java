/** The answer check. A run only collects claims; a separate union-find judges them once the timing is over. */
package dev.windlass.bench.check;
