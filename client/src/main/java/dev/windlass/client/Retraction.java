package dev.windlass.client;

import org.jspecify.annotations.Nullable;

/**
 * A retraction that the cluster has accepted.
 *
 * @param state {@code pending}, {@code applied}, or {@code failed} if the cluster lacks what it needs
 * @param until it removes only sightings before this time
 * @param window the first that shows it, once that is published
 * @param stage while it is pending: {@code waiting}, {@code removing} or {@code relabelling}
 * @param percent a guess at how much of the stage is done
 * @param blockedBy what holds it up, if anything
 * @param expiry whether the cluster made it
 * @param forgetsUnlinked whether it is an expiry after which the accounts that it leaves without a link are unseen
 */
public record Retraction(
        String id,
        String state,
        long until,
        @Nullable Long window,
        String stage,
        int percent,
        @Nullable String blockedBy,
        int namedAccounts,
        int namedLinks,
        @Nullable Seen seen,
        @Nullable String kind,
        String reason,
        boolean expiry,
        boolean forgetsUnlinked) {
    public record Seen(long from, long to) {}

    public boolean isPending() {
        return state.equals("pending");
    }
}
