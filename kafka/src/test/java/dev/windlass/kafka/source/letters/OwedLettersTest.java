package dev.windlass.kafka.source.letters;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.kafka.source.delivery.BookmarkStore;
import dev.windlass.kafka.source.delivery.Letter;
import dev.windlass.kafka.source.delivery.Rejections;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

class OwedLettersTest {
    private final OwedLetters owed = new OwedLetters(0, 0, 0);
    private final List<Long> paid = new ArrayList<>();

    @Test
    void aSlowWriteThatSucceedsIsNotRepeated() {
        CompletableFuture<Long> slow = new CompletableFuture<>();
        owed.add(late(3, 4), 0, slow);
        owed.add(late(9), 0, null);
        pay();
        assertThat(owed.paidUntil(20)).isEqualTo(3);

        slow.complete(5L);
        pay();
        pay();

        assertThat(paid).containsExactly(5L, 10L);
        assertThat(owed.paidUntil(20)).isEqualTo(20);
    }

    @Test
    void aLaterWriteDoesNotPayForLettersBeforeIt() {
        owed.add(late(3), 0, null);
        owed.add(late(9), 0, CompletableFuture.completedFuture(10L));

        pay();

        assertThat(paid).containsExactly(3L, 10L);
    }

    @Test
    void aWriteThatFailsIsMadeAgain() {
        owed.add(late(3, 4), 0, CompletableFuture.failedFuture(new TimeoutException()));

        assertThatThrownBy(this::pay).isInstanceOf(TimeoutException.class);
        pay();

        assertThat(paid).containsExactly(3L, 5L);
    }

    @Test
    void aPartitionWaitsBeforeItsRejectionsReplaceThoseThatAreOwed() {
        owed.add(late(3), 7, null);

        assertThat(owed.fills(new Rejections(6 + BookmarkStore.KEPT_PAGES, List.of())))
                .isFalse();
        assertThat(owed.fills(new Rejections(7 + BookmarkStore.KEPT_PAGES, List.of())))
                .isTrue();
    }

    private void pay() {
        owed.pay((from, until) -> {
            paid.addAll(List.of(from, until));
            return CompletableFuture.completedFuture(until);
        });
    }

    private static List<Letter> late(long... offsets) {
        return LongStream.of(offsets)
                .mapToObj(offset -> new Letter(new ConsumerRecord<>("links", 0, offset, null, null), "late", ""))
                .toList();
    }
}
