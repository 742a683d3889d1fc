/** Writes rejected records to the dead-letter topic, also those that could not be written at the time. */
package dev.windlass.kafka.source.letters;
