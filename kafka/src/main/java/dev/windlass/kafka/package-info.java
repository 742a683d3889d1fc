/** Feeds a cluster from a Kafka topic. Start at {@link dev.windlass.kafka.KafkaSource}. */
package dev.windlass.kafka;
