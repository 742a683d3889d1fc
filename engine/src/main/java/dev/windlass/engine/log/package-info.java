/** Durable values and logs with one fenced writer, built on the platform's metadata and ledgers. */
package dev.windlass.engine.log;
