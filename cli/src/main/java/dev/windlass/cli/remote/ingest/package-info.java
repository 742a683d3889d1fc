/** The command {@code ingest}, which sends files. Start at {@link dev.windlass.cli.remote.ingest.IngestCommand}. */
package dev.windlass.cli.remote.ingest;
