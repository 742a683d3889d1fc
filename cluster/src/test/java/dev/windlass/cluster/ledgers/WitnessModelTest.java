package dev.windlass.cluster.ledgers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.ledgers.SealRule.Vote;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Tries every order in which one entry reaches three bookies, a seal asks them, their disks forget and they restart. A seal must never
 * end a ledger before an entry that its writer has confirmed, or still can.
 */
class WitnessModelTest {
    /** What {@link GuardedBookie} and {@link StoredLedger} do for the rule. */
    enum Premise {
        REMEMBERS_WHAT_IT_TOOK,
        OWNS_UP_TO_A_START,
        FENCES_BEFORE_IT_ANSWERS,
        REFUSES_THE_WRITER_AFTER_A_START
    }

    /** {@code acknowledged} is what the writer has been told, and {@code vote} the seal. A copy that has shown the entry has none. */
    private record Copy(
            boolean restarted,
            boolean fenced,
            boolean inMemory,
            boolean onDisk,
            boolean acknowledged,
            @Nullable Vote vote) {}

    @Test
    void aWitnessedEndLosesNoConfirmedEntryWhateverAllDisksForget() {
        assertThat(losesAnEntry(EnumSet.allOf(Premise.class))).isFalse();
    }

    @ParameterizedTest
    @EnumSource
    void everyPremiseIsNeeded(Premise dropped) {
        assertThat(losesAnEntry(EnumSet.complementOf(EnumSet.of(dropped)))).isTrue();
    }

    private static boolean losesAnEntry(Set<Premise> premises) {
        Copy fresh = new Copy(false, false, false, false, false, Vote.SILENT);
        Set<List<Copy>> seen = new HashSet<>();
        Deque<List<Copy>> waiting = new ArrayDeque<>(List.of(List.of(fresh, fresh, fresh)));
        while (!waiting.isEmpty()) {
            List<Copy> copies = waiting.remove();
            List<Vote> votes = copies.stream()
                    .flatMap(copy -> Stream.ofNullable(copy.vote()))
                    .toList();
            if (votes.size() == copies.size()
                    && votes.contains(Vote.DENIES)
                    && SealRule.mayEnd(votes, SealRule.Receipt.SILENT, true)
                    && copies.stream().allMatch(Copy::acknowledged)) {
                return true;
            }
            for (int place = 0; place < copies.size(); place++) {
                for (Copy changed : steps(copies.get(place), premises)) {
                    List<Copy> next = new ArrayList<>(copies);
                    next.set(place, changed);
                    if (seen.add(next)) {
                        waiting.add(next);
                    }
                }
            }
        }
        return false;
    }

    private static List<Copy> steps(Copy copy, Set<Premise> premises) {
        List<Copy> steps = new ArrayList<>();
        boolean refuses =
                copy.fenced() || (copy.restarted() && premises.contains(Premise.REFUSES_THE_WRITER_AFTER_A_START));
        if (!refuses) {
            steps.add(new Copy(copy.restarted(), false, true, true, true, copy.vote()));
        }
        // The disk forgets the entry.
        steps.add(new Copy(copy.restarted(), copy.fenced(), copy.inMemory(), false, copy.acknowledged(), copy.vote()));
        // The process restarts, and the fence had not been synced.
        steps.add(new Copy(true, false, false, copy.onDisk(), copy.acknowledged(), copy.vote()));
        if (copy.vote() == Vote.SILENT) {
            boolean fenced = premises.contains(Premise.FENCES_BEFORE_IT_ANSWERS);
            steps.add(new Copy(
                    copy.restarted(),
                    fenced,
                    copy.inMemory(),
                    copy.onDisk(),
                    copy.acknowledged(),
                    voteOf(copy, premises)));
        }
        return steps;
    }

    private static @Nullable Vote voteOf(Copy copy, Set<Premise> premises) {
        if (copy.onDisk()) {
            return null;
        }
        if (copy.inMemory() && premises.contains(Premise.REMEMBERS_WHAT_IT_TOOK)) {
            return Vote.GONE;
        }
        return copy.restarted() && premises.contains(Premise.OWNS_UP_TO_A_START)
                ? Vote.DENIES_AFTER_A_START
                : Vote.DENIES;
    }
}
