/** Writes a cluster's changes to a Kafka topic. Start at {@link dev.windlass.kafka.sink.KafkaSink}. */
package dev.windlass.kafka.sink;
