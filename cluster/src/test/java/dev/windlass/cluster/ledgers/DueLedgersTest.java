package dev.windlass.cluster.ledgers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DueLedgersTest {
    private final DueLedgers due = new DueLedgers();

    @Test
    void aLedgerThatWaitsHoldsUpNoOtherAndIsStillDue() throws Exception {
        LongStream.range(0, 100).forEach(due::add);
        CountDownLatch others = new CountDownLatch(99);
        Queue<Boolean> emptyMeanwhile = new ConcurrentLinkedQueue<>();

        due.workOff(
                ledgerId -> {
                    if (ledgerId == 0) {
                        others.await();
                        emptyMeanwhile.add(due.isEmpty());
                    }
                    others.countDown();
                },
                () -> false);

        assertThat(emptyMeanwhile).containsExactly(false);
        assertThat(due.isEmpty()).isTrue();
    }

    @Test
    void failuresEndTheRoundEarlyAndNoLedgerIsForgotten() throws Exception {
        LongStream.range(0, 100).forEach(due::add);
        Queue<Long> tried = new ConcurrentLinkedQueue<>();
        DueLedgers.Work failing = ledgerId -> {
            tried.add(ledgerId);
            throw new IOException("no answer");
        };

        assertThatIOException().isThrownBy(() -> due.workOff(failing, () -> false));
        assertThat(tried).hasSizeLessThan(16);

        tried.clear();
        due.workOff(tried::add, () -> false);
        assertThat(tried).hasSize(100).doesNotHaveDuplicates();
    }
}
