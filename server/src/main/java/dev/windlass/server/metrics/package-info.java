/** What a node tells Prometheus. */
package dev.windlass.server.metrics;
