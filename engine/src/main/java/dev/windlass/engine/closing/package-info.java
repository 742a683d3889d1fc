/**
 * Says when a window on the wall clock may close, so that no failure or refusal makes a punctual client's records late.
 *
 * <p>The {@link dev.windlass.engine.closing.WindowCloser} states the rules. It goes by the {@code Delays}, which hold
 * outages, each node's {@code Absence} and the clients' {@code Queues}, and which one coordinator hands on to the next.
 * The nodes' side is {@code ingest.Outstanding}.
 */
package dev.windlass.engine.closing;
