package dev.windlass.engine.exchange;

import dev.windlass.engine.wire.Message;

/**
 * Tells a member that the sender has been waiting for its frame. If the frame has been sent already, it is sent again
 * through a third node, as a {@link Detour}.
 */
public record MissingFrame(long epoch, Barrier barrier, int hop) implements Message {}
