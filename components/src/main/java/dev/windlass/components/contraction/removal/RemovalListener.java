package dev.windlass.components.contraction.removal;

import dev.windlass.api.Superstep;

/** Is told what a retraction removes, before that counts as {@linkplain Retractions#marked marked}. It may be told more than once. */
public interface RemovalListener {
    RemovalListener NONE = new RemovalListener() {};

    /**
     * The sightings of a link before {@code until} go. The owners of both ends are told, each with its own account's address first. But
     * the owner of a {@linkplain #retracted retracted} account need not be told of that account's links, and in the slow lane only one
     * of the two owners may be.
     */
    default void removed(Superstep step, Lane lane, long until, long own, long other, byte[] kind) {}

    /** All links of one of this partition's accounts before {@code until} go. */
    default void retracted(Superstep step, Lane lane, long until, long own) {}

    /** An account's id was retracted before any link named it. That removed nothing, but the account exists only while it has links. */
    default void retractedUnseen(Superstep step, long own) {}
}
