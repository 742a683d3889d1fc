package dev.windlass.components.contraction.near;

/** A distinct link from one account's address to another's, with its first sighting. */
public record Step(long from, long to, long time, String kind) {
    Step reversed() {
        return new Step(to, from, time, kind);
    }
}
