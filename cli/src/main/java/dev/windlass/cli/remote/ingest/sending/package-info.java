/** Cuts a file into batches, sends them in the order of their windows, and moves the watermark behind them. */
package dev.windlass.cli.remote.ingest.sending;
