/** Links, lookups, tags, retractions and faults together, on a graph whose components can be worked out at any size. */
package dev.windlass.bench.whole;
