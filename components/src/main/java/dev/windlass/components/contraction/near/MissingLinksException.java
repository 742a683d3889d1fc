package dev.windlass.components.contraction.near;

/** The cluster took links before it had a link store, so a search would miss some. */
public final class MissingLinksException extends RuntimeException {
    MissingLinksException() {
        super("This cluster took links before it had a link store, so a search would miss some."
                + " Load all links into a new cluster");
    }
}
