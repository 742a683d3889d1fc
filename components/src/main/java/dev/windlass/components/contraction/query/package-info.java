/**
 * The reads that only contraction offers. Each class holds both sides of one read: the queries that partitions answer,
 * and the caller that batches them, so that the number of round trips follows a tree's depth and not its size.
 */
package dev.windlass.components.contraction.query;
