/** Works out how far each partition's links have come in time, and so which windows may close. */
package dev.windlass.kafka.source.time;
