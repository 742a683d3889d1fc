/** Puts the nodes' traces side by side, to show where the time goes between a window's end and its publication. */
package dev.windlass.bench.timeline;
