/** HTTP on Jetty: routing, limits and errors. It knows nothing of what the routes do, and no other package sees Jetty. */
package dev.windlass.server.http;
