/**
 * The engine's network on TCP.
 *
 * <p>A connection carries frames one way, for one lane. It opens with a {@link dev.windlass.cluster.Greeting}, and each
 * frame is then its length, its CRC-32C and its bytes. Nothing is sent back, so a first frame waits for no reply.
 */
package dev.windlass.cluster.network;
