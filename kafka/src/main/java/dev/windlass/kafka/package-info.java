/**
 * Kafka's clients and what else the {@linkplain dev.windlass.kafka.source source} and the {@linkplain
 * dev.windlass.kafka.sink sink} are built on.
 */
package dev.windlass.kafka;
