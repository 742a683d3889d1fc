/** Fetches the records of the partitions that this source reads, and cuts them into batches. */
package dev.windlass.kafka.source.feeds;
