/** Puts all the other packages together, as one node on a platform. */
package dev.windlass.engine.node;
