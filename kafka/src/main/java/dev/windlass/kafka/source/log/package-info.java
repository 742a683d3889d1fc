/** Names places in a partition's log, even if elections have changed that log, and reads records again. */
package dev.windlass.kafka.source.log;
