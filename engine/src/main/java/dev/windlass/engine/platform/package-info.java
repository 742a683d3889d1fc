/**
 * All that the engine asks of the world: time, threads, a network, replicated logs, a metadata store and scratch space.
 *
 * <p>No engine class reaches past these interfaces, so a simulation that implements them decides every interleaving.
 * Unless a method says otherwise it may be called from any thread and never blocks, and the future that it returns may
 * complete on any thread.
 */
package dev.windlass.engine.platform;
