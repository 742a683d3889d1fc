package dev.windlass.server.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ReplicationTest {
    private final AtomicLong nanos = new AtomicLong();
    private final List<CompletableFuture<Boolean>> questions = new ArrayList<>();
    private final Replication replication = new Replication(
            () -> {
                questions.add(new CompletableFuture<>());
                return questions.getLast();
            },
            nanos::get);

    @Test
    void itAsksAtMostOnceASecondUntilTheClusterHasBeenFullyReplicated() {
        assertThat(replication.hasBeenFull()).isFalse();
        questions.getLast().complete(false);
        assertThat(replication.hasBeenFull()).isFalse();
        assertThat(questions).hasSize(1);

        nanos.addAndGet(Health.MAX_AGE.toNanos());
        assertThat(replication.hasBeenFull()).isFalse();
        questions.getLast().complete(true);
        nanos.addAndGet(Health.MAX_AGE.toNanos());

        assertThat(replication.hasBeenFull()).isTrue();
        assertThat(questions).hasSize(2);
    }
}
