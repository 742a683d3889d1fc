/** Small values that a node keeps with the voters. */
package dev.windlass.server.stored;
