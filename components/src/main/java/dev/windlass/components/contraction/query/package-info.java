/**
 * The reads that only contraction offers. Each class holds both sides of one read: the queries that partitions answer,
 * and the caller that sends them. It sends them in batches, so that the number of round trips grows with a tree's depth
 * and not with its size.
 */
package dev.windlass.components.contraction.query;
