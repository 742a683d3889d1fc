/** Decides which of a file's links count, where some are late or retractions remove some. */
package dev.windlass.cli.remote.ingest.counting;
