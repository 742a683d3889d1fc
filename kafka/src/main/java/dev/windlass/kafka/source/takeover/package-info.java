/** Finds where to go on in a partition after a start, a rebalance, a change of Kafka's log or a restore. */
package dev.windlass.kafka.source.takeover;
