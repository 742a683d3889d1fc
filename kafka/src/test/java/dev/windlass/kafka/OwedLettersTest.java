package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.kafka.DeadLetters.Letter;
import dev.windlass.kafka.Debt.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

class OwedLettersTest {
    private final OwedLetters owed = new OwedLetters(Debt.NONE);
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
                .mapToObj(offset -> new Letter(new ConsumerRecord<>("links", 0, offset, null, null), "late", "", true))
                .toList();
    }
}
