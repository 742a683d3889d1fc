/** Sends a partition's batches, and stores its progress in the same writes, so that each record counts once. */
package dev.windlass.kafka.source.delivery;
