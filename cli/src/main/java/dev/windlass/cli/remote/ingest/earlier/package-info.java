/** Finds out what earlier runs have sent of a file, even if it has been edited, so that no row counts twice. */
package dev.windlass.cli.remote.ingest.earlier;
