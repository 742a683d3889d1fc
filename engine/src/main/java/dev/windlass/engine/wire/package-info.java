/** Turns records into bytes, and carries them between nodes as messages and calls. */
package dev.windlass.engine.wire;
