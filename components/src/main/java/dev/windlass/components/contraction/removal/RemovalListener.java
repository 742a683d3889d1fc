package dev.windlass.components.contraction.removal;

import dev.windlass.api.Superstep;

/** Is told what a retraction removes, before that counts as {@linkplain Retractions#marked marked}. It may be told more than once. */
public interface RemovalListener {
    RemovalListener NONE = new RemovalListener() {};

    /**
     * The sightings of a link before {@code until} go, and the link may have bound. At least one of its two owners is told, with its own
     * account's address first.
     */
    default void removed(Superstep step, Lane lane, long until, long own, long other) {}

    /** One of this partition's accounts loses a link that is not reported as {@link #removed}, since it did not bind. That may be its last. */
    default void mayBeUnlinked(Superstep step, Lane lane, long until, long own) {}

    /** All links of one of this partition's accounts before {@code until} go. */
    default void retracted(Superstep step, Lane lane, long until, long own) {}

    /** An account's id was retracted before any link named it. That removed nothing, but the account exists only while it has links. */
    default void retractedUnseen(Superstep step, long own) {}
}
