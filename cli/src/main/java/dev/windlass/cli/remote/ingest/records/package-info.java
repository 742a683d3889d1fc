/** Sends a file of records to a job other than components. */
package dev.windlass.cli.remote.ingest.records;
