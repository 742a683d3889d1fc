/** Turns the body of a request into rows of links. */
package dev.windlass.server.links;
