package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Aggregate;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.engine.read.PartitionRows;
import dev.windlass.engine.read.RoutedWindow;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SharedRoundsTest {
    private static final Query QUERY = new Query("echo", Routing.BY_ADDRESS, (request, _) -> request);
    private static final int CALLER = 2;

    private final CompletableFuture<Boolean> firstRoundEnds = new CompletableFuture<>();

    /** How many callers each round has had. */
    private final List<Integer> rounds = new CopyOnWriteArrayList<>();

    private volatile boolean failsSharedRounds;

    private final PublishedWindow echo = new RoutedWindow(0, 1) {
        @Override
        protected List<Rows> answer(Query query, List<PartitionRows> requests) {
            Rows request = requests.getFirst().rows();
            rounds.add(request.size());
            if (request.get(0, CALLER) == 0) {
                var _ = firstRoundEnds.join();
            }
            if (failsSharedRounds && request.size() > 1) {
                throw new IllegalStateException("The sender's client has left");
            }
            Rows answer = new Rows(4);
            IntStream.range(0, request.size())
                    .forEach(row -> answer.add(0, request.get(row, 1), request.get(row, CALLER)));
            return List.of(answer);
        }

        @Override
        public long total(Aggregate total) {
            return 0;
        }
    };

    @Test
    void thoseThatComeDuringARoundShareTheNextAndGetTheirOwnAnswers() throws Exception {
        List<FutureTask<Long>> callers = fourCallers();

        for (int caller = 0; caller < callers.size(); caller++) {
            assertThat(callers.get(caller).get()).isEqualTo(caller);
        }
        assertThat(rounds).containsExactly(1, 3);
    }

    @Test
    void theSendersFailureIsOnlyItsOwn() throws Exception {
        failsSharedRounds = true;
        List<FutureTask<Long>> callers = fourCallers();

        assertThat(callers.get(1)).failsWithin(Duration.ofMinutes(1));
        assertThat(List.of(callers.get(2).get(), callers.get(3).get())).containsExactly(2L, 3L);
    }

    @Test
    void aRoundThatIsStuckHoldsUpNoOther() throws Exception {
        SharedRounds shared = new SharedRounds(SharedRounds.USUAL_WAIT);
        FutureTask<Long> stuck = startUntilItWaits(shared, 0);

        assertThat(ask(shared, 1)).isOne();
        firstRoundEnds.complete(true);
        assertThat(stuck.get()).isZero();
    }

    private List<FutureTask<Long>> fourCallers() {
        SharedRounds shared = new SharedRounds(Duration.ofHours(1));
        List<FutureTask<Long>> callers = IntStream.range(0, 4)
                .mapToObj(caller -> startUntilItWaits(shared, caller))
                .toList();
        firstRoundEnds.complete(true);
        return callers;
    }

    private FutureTask<Long> startUntilItWaits(SharedRounds shared, int caller) {
        FutureTask<Long> task = new FutureTask<>(() -> ask(shared, caller));
        Thread thread = Thread.ofPlatform().daemon().start(task);
        while (LockSupport.getBlocker(thread) == null && !task.isDone()) {
            LockSupport.parkNanos(1_000_000);
        }
        return task;
    }

    private long ask(SharedRounds shared, int caller) {
        Rows request = new Rows(9);
        request.add(0, 0, caller);
        Rows answer = shared.run(echo, window -> window.ask(QUERY, request)).getFirst();
        assertThat(answer.size()).isOne();
        assertThat(answer.get(0, 1)).isZero();
        return answer.get(0, CALLER);
    }
}
