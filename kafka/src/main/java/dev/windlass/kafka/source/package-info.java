/**
 * Feeds a cluster from a Kafka topic. Start at {@link dev.windlass.kafka.source.KafkaSource}. Each package below uses
 * only those before it.
 *
 * <ol>
 * <li>{@code parsing} reads the links or the change of a tag in one record.
 * <li>{@code log} names places in a partition's log, and reads records again.
 * <li>{@code time} works out how far each partition has come in time.
 * <li>{@code delivery} sends a batch, and stores the partition's progress with it.
 * <li>{@code letters} writes rejected records to the dead-letter topic.
 * <li>{@code brokers} asks Kafka about the topic and the group as a whole.
 * <li>{@code closing} tells the cluster which windows may close.
 * <li>{@code takeover} finds where to go on in a partition.
 * <li>{@code feeds} fetches the partitions' records and cuts them into batches.
 * </ol>
 */
package dev.windlass.kafka.source;
