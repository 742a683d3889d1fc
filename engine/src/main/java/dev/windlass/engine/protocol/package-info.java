/**
 * What the coordinator and the nodes tell each other, and what a node knows as a result.
 *
 * <p>A {@link dev.windlass.engine.protocol.Directive} is the whole state that the coordinator wants, and a {@link
 * dev.windlass.engine.protocol.Report} the whole state that a node has. Both are sent on every change and again a few
 * times a second. So a lost one needs no retry, and they are the heartbeats too.
 */
package dev.windlass.engine.protocol;
