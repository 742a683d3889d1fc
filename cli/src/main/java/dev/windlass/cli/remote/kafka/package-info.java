/** The commands that run a Kafka source or sink, and their metrics. */
package dev.windlass.cli.remote.kafka;
