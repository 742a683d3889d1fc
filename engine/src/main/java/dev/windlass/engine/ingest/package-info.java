/**
 * Decides and logs the verdict on each submission.
 *
 * <p>A submission's idempotency key picks its partition. That partition's one writer decides, and logs the verdict in the
 * same record as the input. So a key has one verdict, and a busy key in the data burdens no partition more than another.
 */
package dev.windlass.engine.ingest;
