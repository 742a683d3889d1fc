package dev.windlass.engine.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import dev.windlass.engine.platform.ThreadScheduler;
import dev.windlass.engine.state.CarriedState;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueryQueueTest {
    private static final int MORE_THAN_THREADS = 20;
    private static final JobPlan JOB = new JobPlan(Schema.of(Long.class), List.of(), List.of());
    private static final Query ECHO = new Query("echo", Routing.BY_ADDRESS, (request, _) -> request);

    private final ThreadScheduler scheduler = new ThreadScheduler(1);
    private final Rows request = new Rows(1);

    @Test
    void queriesThatWaitForASlowOneHoldUpNoOtherPartitionAndNoOtherWork() {
        CompletableFuture<Rows> released = new CompletableFuture<>();
        QueryQueue queue = queueOf(newState());
        var _ = queue.answer(new Query("slow", Routing.BY_ADDRESS, (_, _) -> released.join()), request, 0);

        List<CompletableFuture<Rows>> waiting = IntStream.range(0, MORE_THAN_THREADS)
                .mapToObj(_ -> queue.answer(ECHO, request, 0))
                .toList();
        assertThat(queueOf(newState()).answer(ECHO, request, 0).join()).isSameAs(request);
        scheduler.compute(() -> {}).join();
        assertThat(waiting).noneMatch(CompletableFuture::isDone);

        released.complete(request);
        assertThat(waiting).allSatisfy(answer -> assertThat(answer.join()).isSameAs(request));
    }

    @Test
    void noQueryWaitsForAStepAndABriefOneNeedsNoOtherThread() {
        CarriedState stepping = newState();
        Query.BriefHandler brief = ECHO.handler()::answer;

        synchronized (stepping) {
            stepping.enter(1, 0);
            assertThat(queueOf(stepping).answer(ECHO, request, 0).join()).isSameAs(request);
            assertThat(queueOf(stepping)
                            .answerSoonest(
                                    new Query("brief", Routing.BY_ADDRESS, brief), request, 0, /* isBehind= */ false))
                    .isCompletedWithValue(request);
        }
    }

    @Test
    void aCallerThatIsBehindLeavesABriefQueryToAnotherThreadUnlessItWouldWaitThere() {
        Thread caller = Thread.currentThread();
        CompletableFuture<Rows> released = new CompletableFuture<>();
        Query.BriefHandler handler = (_, _) -> caller.equals(Thread.currentThread()) ? request : released.join();
        Query brief = new Query("brief", Routing.BY_ADDRESS, handler);
        QueryQueue queue = queueOf(newState());

        CompletableFuture<Rows> first = queue.answerSoonest(brief, request, 0, /* isBehind= */ true);

        assertThat(first).isNotDone();
        assertThat(queue.answerSoonest(brief, request, 0, /* isBehind= */ true)).isCompletedWithValue(request);
        released.complete(request);
        assertThat(first.join()).isSameAs(request);
    }

    @Test
    void aQueryDoesNotWaitForTheComputeThreads() {
        CompletableFuture<Void> released = new CompletableFuture<>();
        for (int task = 0; task < MORE_THAN_THREADS; task++) {
            var _ = scheduler.compute(released::join);
        }

        assertThat(queueOf(newState()).answer(ECHO, request, 0).join()).isSameAs(request);
        released.complete(null);
    }

    @Test
    void theQueueGoesOnAfterAQueryHasFailed() {
        QueryQueue queue = queueOf(newState());
        Query broken = new Query("broken", Routing.BY_ADDRESS, (_, _) -> {
            throw new ArithmeticException();
        });

        CompletableFuture<Rows> failed = queue.answer(broken, request, 0);

        assertThat(queue.answer(ECHO, request, 0).join()).isSameAs(request);
        assertThatThrownBy(failed::join).hasMessageContaining("Query 'broken' failed");
    }

    @Test
    void aQueryWhoseCallerHasGoneMeanwhileIsNotComputed() {
        CompletableFuture<Rows> released = new CompletableFuture<>();
        QueryQueue queue = queueOf(newState());
        var _ = queue.answer(new Query("slow", Routing.BY_ADDRESS, (_, _) -> released.join()), request, 0);

        CompletableFuture<Rows> abandoned = queue.answer(ECHO, request, 0, () -> !released.isDone());
        released.complete(request);

        assertThatThrownBy(abandoned::join).hasMessageContaining("has taken too long");
    }

    private QueryQueue queueOf(CarriedState state) {
        return new QueryQueue(state, scheduler);
    }

    private static CarriedState newState() {
        return new CarriedState(JOB, 0, 1, new PagePool(256, Long.MAX_VALUE, Arena.ofAuto()), Folder.NONE);
    }
}
