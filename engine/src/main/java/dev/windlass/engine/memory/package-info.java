/**
 * One node's heap as an account. Whatever holds memory for a request, a connection or a pass has a {@link
 * dev.windlass.engine.memory.Reservation} for one {@link dev.windlass.engine.memory.Use}.
 */
package dev.windlass.engine.memory;
