package dev.windlass.engine.exchange;

import dev.windlass.engine.wire.Message;

/** Tells a member that the sender has been waiting for its frame. If that has left already, it goes again by a {@link Detour}. */
public record MissingFrame(long epoch, Barrier barrier, int hop) implements Message {}
