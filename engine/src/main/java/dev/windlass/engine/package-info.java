/** The engine's settings, and the plain values that all its packages share. {@code node.Node} puts those together. */
package dev.windlass.engine;
