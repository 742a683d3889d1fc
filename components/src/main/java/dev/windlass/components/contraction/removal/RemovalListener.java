package dev.windlass.components.contraction.removal;

import dev.windlass.api.Superstep;

/**
 * Receives the links and accounts that a retraction removes, before the retraction counts as
 * {@linkplain Retractions#marked marked}. It may get the same one more than once.
 */
public interface RemovalListener {
    RemovalListener NONE = new RemovalListener() {};

    /**
     * Reports that a link which may have been binding loses its sightings before {@code until}. At least one of its two accounts'
     * owners is told, with its own account as {@code own}.
     */
    default void removed(Superstep step, Lane lane, long until, long own, long other) {}

    /**
     * Reports that an account of this partition loses a link that did not bind, and so is not reported as {@link #removed}. It may
     * have been the account's last link.
     */
    default void mayBeUnlinked(Superstep step, Lane lane, long until, long own) {}

    /** Reports that an account of this partition is retracted, so that all its links before {@code until} are removed. */
    default void retracted(Superstep step, Lane lane, long until, long own) {}

    /**
     * Reports an account whose id was retracted before any link named it. That removes nothing, but once the
     * retraction has taken effect, the account exists only while it has links.
     */
    default void retractedUnseen(Superstep step, Lane lane, long until, long own) {}
}
