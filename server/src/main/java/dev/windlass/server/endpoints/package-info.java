/** The calls of the HTTP interface. {@link dev.windlass.server.endpoints.Routes} lists them all. */
package dev.windlass.server.endpoints;
