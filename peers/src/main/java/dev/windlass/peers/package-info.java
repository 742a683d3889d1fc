/** Flink 1.20, as a program for {@code windlass bench manual --peer}. */
package dev.windlass.peers;
