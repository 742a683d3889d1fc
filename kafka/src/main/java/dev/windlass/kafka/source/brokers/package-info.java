/** Asks Kafka's brokers about the topic and the group, including partitions that other sources read. */
package dev.windlass.kafka.source.brokers;
