package dev.windlass.engine.health;

/** The part of a slow node that takes the most time. */
public enum Bottleneck {
    NETWORK("network"),
    DISK("disk"),
    PROCESSOR("processor");

    private final String part;

    Bottleneck(String part) {
        this.part = part;
    }

    /** Returns the rest of a sentence that begins with the node. */
    public String inWords() {
        return "is far slower than the other nodes, because of its " + part;
    }
}
