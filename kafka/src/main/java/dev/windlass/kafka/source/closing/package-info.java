/** Tells the cluster which windows may close, as one named writer for all of the group's sources. */
package dev.windlass.kafka.source.closing;
