/** Gives records their stored form, and carries them between nodes as messages and calls. */
package dev.windlass.engine.wire;
