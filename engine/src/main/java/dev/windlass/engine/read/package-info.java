/** Reads published windows, by asking the partitions that hold them. */
package dev.windlass.engine.read;
