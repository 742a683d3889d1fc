/** A node's own disk: its data directory, scratch space, and file operations that survive a power cut. */
package dev.windlass.cluster.disk;
