package dev.windlass.cluster.ledgers;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.windlass.cluster.ledgers.SealRule.Vote;
import dev.windlass.cluster.ledgers.Survey.Answer;
import dev.windlass.engine.platform.Crowding;
import java.time.Duration;
import java.util.Optional;

/** Turns a bookie's answer to a seal, or the length of its silence, into a {@link Vote}. */
final class Votes {
    /** How long to wait for a bookie's answer. It may hang even on a node that the coordinator still hears from. */
    private static final Duration SILENT_AFTER = Duration.ofSeconds(1);

    private final Peers peers;

    /**
     * Since when each node has failed to answer. Entries expire, since a node that has not been asked lately may have been well in
     * between.
     */
    private final Cache<Lapse, Long> lapsesSinceNanos =
            CacheBuilder.newBuilder().expireAfterAccess(Duration.ofSeconds(30)).build();

    /** A node's failure to read one ledger, or with {@link Entries#NO_LEDGER_ID} its failure to answer at all. */
    private record Lapse(int node, long ledgerId) {}

    Votes(Peers peers) {
        this.peers = peers;
    }

    /** Returns a node's vote, or nothing if it has shown the entry. */
    Optional<Vote> of(int node, long ledgerId, Answer answer, Duration waited) {
        Lapse silence = new Lapse(node, Entries.NO_LEDGER_ID);
        if (answer != Answer.PENDING && answer != Answer.UNREACHABLE) {
            lapsesSinceNanos.invalidate(silence);
            peers.answered(node);
        }
        return switch (answer) {
            case HOLDS -> Optional.empty();
            case DENIES -> Optional.of(Vote.DENIES);
            case DENIES_AFTER_A_START -> Optional.of(Vote.DENIES_AFTER_A_START);
            case FORGOTTEN -> Optional.of(Vote.GONE);
            case UNREADABLE -> Optional.of(hasLasted(new Lapse(node, ledgerId)) ? Vote.GONE : Vote.SILENT);
            case UNREACHABLE -> Optional.of(silent(node, hasLasted(silence)));
            case PENDING -> {
                peers.asked(node);
                yield Optional.of(isGivenUp(node, waited) ? silent(node, peers.isLong(waited)) : Vote.AWAITED);
            }
        };
    }

    /** A node that counts as slow is awaited like any other, since a healthy one that was dropped counts as slow too. */
    private boolean isGivenUp(int node, Duration waited) {
        return peers.isAvoided(node) || waited.compareTo(Crowding.stretch(SILENT_AFTER)) > 0;
    }

    private Vote silent(int node, boolean forLong) {
        if (peers.isGivingUpStoreOf(node)) {
            return Vote.GONE;
        }
        if (!forLong) {
            return Vote.SILENT;
        }
        return peers.retiring().contains(node) ? Vote.GONE : Vote.LONG_SILENT;
    }

    private boolean hasLasted(Lapse lapse) {
        long now = System.nanoTime();
        return peers.isLong(Duration.ofNanos(now - lapsesSinceNanos.asMap().computeIfAbsent(lapse, _ -> now)));
    }
}
