package dev.windlass.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.EngineException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MemoryAccountTest {
    private static final long HEAP = 1_000_000;
    private static final long PIECE = 1_000;
    private static final List<Use> REQUESTS =
            Arrays.stream(Use.values()).filter(use -> !use.isVital()).toList();

    private final MemoryAccount account = new MemoryAccount(HEAP, 1);

    @Test
    void aRequestThatWasRefusedBecomesTheOldestNext() {
        MemoryAccount memory = MemoryAccount.unlimited();
        Reservation running = memory.open(Use.READS);
        Reservation fresh = memory.open(Use.READS);
        Reservation refusedLater = memory.reopen(Use.READS, 2);
        Reservation refusedFirst = memory.reopen(Use.READS, 1);

        for (Reservation next : List.of(running, refusedFirst, refusedLater, fresh)) {
            assertThat(next.isOldest()).isTrue();
            next.close();
        }
    }

    @Test
    void theUsesOwnPartsLeaveAPoolOfAThirdOfTheHeap() {
        long own =
                Arrays.stream(Use.values()).mapToLong(use -> use.ownBytes(HEAP)).sum();

        assertThat(account.reservableBytes() - own).isGreaterThan(HEAP / 3);
    }

    @Test
    void aReadThatAnIdleNodeCannotAnswerIsTooLargeAndNotToBeRepeated() {
        account.openGauge(Use.INDEXES).resize(30 * PIECE);
        Set<EngineException.Reason> reasons = EnumSet.noneOf(EngineException.Reason.class);
        for (long gathered = 0; gathered < HEAP; gathered += 5 * PIECE) {
            for (long answer : new long[] {PIECE, 40 * PIECE}) {
                try (Reservation read = account.open(Use.READS)) {
                    CallMemory call = new CallMemory(read);
                    call.take(gathered);
                    try (Reservation _ = account.reserve(Use.ANSWERS, answer)) {
                        call.takeAnswer(answer);
                    }
                } catch (EngineException e) {
                    reasons.add(e.reason());
                }
            }
        }

        assertThat(reasons).containsExactly(EngineException.Reason.TOO_LARGE);
    }

    @Test
    void requestsNeverTakeWhatIsKeptForLoopsOrForTheCollector() {
        SplittableRandom random = new SplittableRandom(1);
        long vital = Arrays.stream(Use.values())
                .filter(Use::isVital)
                .mapToLong(use -> use.ownBytes(HEAP))
                .sum();
        List<Reservation> open = new ArrayList<>();
        for (int step = 0; step < 50_000; step++) {
            if (open.size() < 100) {
                open.add(account.open(REQUESTS.get(random.nextInt(REQUESTS.size()))));
            }
            int place = random.nextInt(open.size());
            long bytes = random.nextLong(HEAP >> random.nextInt(10));
            switch (random.nextInt(3)) {
                case 0 -> open.remove(place).close();
                case 1 -> open.get(place).tryResize(bytes);
                default -> {
                    Reservation waiting = open.get(place);
                    waiting.resize(waiting.bytes());
                    var _ = waiting.growWhenFree(bytes);
                }
            }
            assertThat(requestBytes())
                    .isEqualTo(open.stream().mapToLong(Reservation::bytes).sum());
            assertThat(requestBytes() + vital).isLessThanOrEqualTo(HEAP * 9 / 10);
        }
        open.forEach(Reservation::close);
        assertThat(requestBytes()).isZero();
    }

    @Test
    void everyUseHasItsOwnPartWhenOthersHaveTakenAllElse() {
        fill(Use.BATCHES);
        fill(Use.EXPORTS);
        fill(Use.INTAKE);

        assertThat(fill(Use.READS)).hasSizeGreaterThanOrEqualTo(25);
        assertThat(fill(Use.JOURNALS)).hasSizeGreaterThanOrEqualTo(30);
    }

    @Test
    void aLookupFindsRoomWhenLargeReadsHaveTakenAllThatTheyCan() {
        for (Use use : List.of(Use.READS, Use.ANSWERS)) {
            for (long bytes = HEAP; bytes >= 4 * PIECE; bytes -= PIECE) {
                var _ = account.open(use).growWhenFree(Math.min(bytes, account.largestBytes(use)));
            }
        }

        for (Use use : List.of(Use.READS, Use.ANSWERS)) {
            assertThat(fill(use)).as("the short %s", use).hasSizeGreaterThanOrEqualTo(5);
        }
    }

    @Test
    void aVitalUseMovesOnThoughItNeedsMoreThanIsLeft() {
        REQUESTS.forEach(this::fill);
        Reservation first = account.open(Use.JOURNALS);
        Reservation second = account.open(Use.JOURNALS);

        assertThat(first.growWhenFree(HEAP / 4)).isDone();
        CompletableFuture<Void> granted = second.growWhenFree(HEAP / 4);
        assertThat(granted).isNotDone();
        first.close();
        assertThat(granted).isDone();
    }

    @Test
    void freedMemoryGoesToAVitalUseFirstAndThenToTheOldestRequest() {
        List<Reservation> held = fill(Use.EXPORTS);
        List.of(Use.BATCHES, Use.READS, Use.JOURNALS).forEach(this::fill);
        CompletableFuture<Void> large = account.open(Use.READS).growWhenFree(3 * PIECE);
        CompletableFuture<Void> vital = account.open(Use.JOURNALS).growWhenFree(PIECE);

        held.removeLast().close();
        assertThat(vital).isDone();
        held.removeLast().close();
        assertThat(account.open(Use.READS).tryResize(PIECE)).isFalse();
        held.removeLast().close();
        held.removeLast().close();
        assertThat(large).isDone();
    }

    @Test
    void aWaiterThatItsOwnLimitHoldsBackKeepsNobodyElseWaiting() {
        fill(Use.LISTS);

        assertThat(account.open(Use.LISTS).growWhenFree(PIECE)).isNotDone();
        assertThat(fill(Use.READS)).hasSize(200);
    }

    @Test
    void aRefusalTellsWhetherAskingAgainCanHelp() {
        Reservation reservation = account.open(Use.READS);
        long largest = account.largestBytes(Use.READS);

        assertThat(reservation.tryResize(largest + 1)).isFalse();
        assertThat(reservation.refusal(largest + 1).reason()).isEqualTo(EngineException.Reason.TOO_LARGE);
        assertThat(reservation.refusal(largest).reason()).isEqualTo(EngineException.Reason.OVERLOADED);
        assertThat(reservation.tryResize(largest)).isTrue();
    }

    @Test
    void aClosedReservationStaysEmpty() {
        Reservation reservation = account.reserve(Use.READS, PIECE);
        reservation.close();
        reservation.resize(PIECE);

        assertThat(account.reservedBytes(Use.READS)).isZero();
    }

    @Test
    void anArrayOfOverHalfARegionTakesWholeOnes() {
        MemoryAccount regions = new MemoryAccount(1 << 30, 4 << 20);

        assertThat(regions.sizeOfArray(80_000 * 24)).isEqualTo(80_000 * 24);
        assertThat(regions.sizeOfArray(90_000 * 24)).isEqualTo(4 << 20);
        assertThat(regions.sizeOfArray(16 << 20)).isEqualTo(20 << 20);
    }

    private List<Reservation> fill(Use use) {
        List<Reservation> held = new ArrayList<>();
        for (Reservation next = account.open(use); next.tryResize(PIECE); next = account.open(use)) {
            held.add(next);
        }
        return held;
    }

    private long requestBytes() {
        return REQUESTS.stream().mapToLong(account::reservedBytes).sum();
    }
}
