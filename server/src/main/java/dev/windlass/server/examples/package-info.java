/** The calls that example jobs add to a node. */
package dev.windlass.server.examples;
