/** Runs a job inside one JVM, with the engine's own loops and state, but with no cluster and nothing durable. */
package dev.windlass.engine.local;
