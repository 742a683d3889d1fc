/** Reads links and tags from the fields of a Kafka record's JSON, as the source's options name them. */
package dev.windlass.cli.remote.kafka.fields;
