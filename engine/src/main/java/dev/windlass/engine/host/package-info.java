/** All that a node is given to run on: the interfaces of {@code platform}, and its memory. */
package dev.windlass.engine.host;
