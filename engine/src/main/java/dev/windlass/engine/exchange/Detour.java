package dev.windlass.engine.exchange;

import dev.windlass.engine.platform.Network;
import dev.windlass.engine.wire.Message;

/** Asks a node to pass a frame on to another. */
public record Detour(int target, Frame frame) implements Message {
    @Override
    public Network.Lane lane() {
        return frame.lane();
    }
}
