/** Puts the other packages together, as the engine's platform in one process. */
package dev.windlass.cluster.host;
