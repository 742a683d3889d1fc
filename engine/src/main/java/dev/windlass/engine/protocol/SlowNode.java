package dev.windlass.engine.protocol;

import dev.windlass.engine.health.Bottleneck;

/** A node that the coordinator has found slow, and that has not proved itself since. */
public record SlowNode(int node, Bottleneck bottleneck) {
    public String inWords() {
        return "Node " + node + " " + bottleneck.inWords();
    }
}
