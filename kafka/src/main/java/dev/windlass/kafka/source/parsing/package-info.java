/** Reads the links or the change of a tag in one record, which may be a dead letter that is tried again. */
package dev.windlass.kafka.source.parsing;
