package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.kafka.DeadLetters.Letter;
import dev.windlass.kafka.Debt.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

class OwedLettersTest {
    private final Map<String, Debt> pages = new HashMap<>();
    private final OwedLetters.Shelf shelf = new OwedLetters.Shelf() {
        @Override
        public void put(String series, Debt page) {
            pages.putIfAbsent(series + page.from(), page);
        }

        @Override
        public Optional<Debt> get(String series, long from) {
            return Optional.ofNullable(pages.get(series + from));
        }
    };

    private OwedLetters owed = new OwedLetters(Debt.NONE, shelf);
    private final List<Debt> paid = new ArrayList<>();

    @Test
    void aCommitBlursWhatItHasNoRoomForAndTheLettersAreStillExact() {
        owed.add(late(LongStream.range(0, 50).map(letter -> 2 * letter).toArray()), null);

        assertThat(owed.debt().rejected()).hasSize(Debt.MAX_SPANS).endsWith(new Span(38, 99, "unconfirmed"));
        pay();
        pay();

        assertThat(paid.getFirst().rejected())
                .hasSize(50)
                .allMatch(span -> span.reason().equals("late"));
        assertThat(owed.debt()).isEqualTo(Debt.NONE);
    }

    /** Each reader gets further than its last commit, so its successor finds pages that it would have cut otherwise. */
    @Test
    void successorsWriteExactlyTheLettersOfAnyNumberOfRuns() {
        Random random = new Random(1);
        long[] offsets =
                LongStream.range(0, 40_000).filter(_ -> random.nextInt(3) == 0).toArray();
        for (int next = 0; next < offsets.length; ) {
            int end = Math.min(offsets.length, next + 1 + random.nextInt(150));
            owed.add(late(Arrays.copyOfRange(offsets, next, end)), null);
            next = end;
            owed.shelve();
            Debt committed = owed.debt();
            if (next + 200 < offsets.length) {
                owed.add(late(Arrays.copyOfRange(offsets, next, next + 1 + random.nextInt(200))), null);
                owed.shelve();
            }
            owed = new OwedLetters(committed, shelf);
            if (next > offsets.length / 2 && random.nextInt(10) == 0) {
                pay();
            }
        }
        while (!owed.debt().isEmpty()) {
            pay();
        }

        assertThat(paid.stream().flatMap(debt -> debt.rejected().stream()))
                .allMatch(span -> span.reason().equals("late"));
        assertThat(paid.stream()
                        .flatMapToLong(debt -> debt.rejected().stream()
                                .flatMapToLong(span -> LongStream.range(
                                        Math.max(span.from(), debt.from()), Math.min(span.until(), debt.until()))))
                        .distinct()
                        .sorted()
                        .toArray())
                .isEqualTo(offsets);
    }

    @Test
    void aSlowWriteThatSucceedsIsNotRepeated() {
        CompletableFuture<Void> slow = new CompletableFuture<>();
        owed.add(late(3, 4), slow);
        owed.add(late(9), null);
        pay();
        assertThat(owed.debt().from()).isEqualTo(3);

        slow.complete(null);
        pay();

        assertThat(paid).containsExactly(new Debt(5, 10, List.of(new Span(9, 10, "late"))));
    }

    @Test
    void aWriteThatFailsIsMadeAgain() {
        owed.add(late(3, 4), CompletableFuture.failedFuture(new TimeoutException()));

        assertThatThrownBy(this::pay).isInstanceOf(TimeoutException.class);
        pay();

        assertThat(paid).containsExactly(new Debt(3, 5, List.of(new Span(3, 5, "late"))));
    }

    private void pay() {
        owed.pay(debt -> {
            paid.add(debt);
            return CompletableFuture.completedFuture(null);
        });
    }

    private static List<Letter> late(long... offsets) {
        return LongStream.of(offsets)
                .mapToObj(offset -> new Letter(new ConsumerRecord<>("links", 0, offset, null, null), "late", ""))
                .toList();
    }
}
