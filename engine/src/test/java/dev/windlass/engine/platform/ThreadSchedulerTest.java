package dev.windlass.engine.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.windlass.engine.fiber.Fibers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ThreadSchedulerTest {
    private final Fibers fibers = new Fibers(new ThreadScheduler(4), 1);

    @Test
    void noCopyRunsAfterComputeHasReturned() {
        AtomicInteger round = new AtomicInteger();
        AtomicInteger strays = new AtomicInteger();

        int rounds = onComputingFiber(() -> {
            while (round.get() < 5_000) {
                int own = round.get();
                fibers.compute(4, () -> {
                    LockSupport.parkNanos(1);
                    strays.addAndGet(round.get() == own ? 0 : 1);
                });
                round.incrementAndGet();
            }
            return round.get();
        });

        assertThat(rounds).isEqualTo(5_000);
        assertThat(strays).hasValue(0);
    }

    @Test
    void tasksThatWaitForAStatesMonitorLeaveThreadsForOthers() {
        ThreadScheduler scheduler = new ThreadScheduler(1);
        Object state = new Object();
        AtomicInteger entered = new AtomicInteger();
        List<CompletableFuture<Void>> waiting = new ArrayList<>();

        synchronized (state) {
            for (int task = 0; task < 10; task++) {
                waiting.add(scheduler.compute(() -> {
                    synchronized (state) {
                        entered.incrementAndGet();
                    }
                }));
            }
            assertThat(scheduler.compute(() -> {})).succeedsWithin(Duration.ofSeconds(50));
        }

        waiting.forEach(CompletableFuture::join);
        assertThat(entered).hasValue(10);
    }

    @Test
    void otherFibersRunWhileOneComputesOnItsOwnThread() {
        CompletableFuture<String> fromOther = new CompletableFuture<>();

        String seen = onComputingFiber(() -> {
            fibers.spawn(() -> fromOther.complete("ran"));
            return fibers.compute(fromOther::join);
        });

        assertThat(seen).isEqualTo("ran");
    }

    @Test
    void aHelpersExceptionReachesTheFiber() {
        CompletableFuture<Void> helped = new CompletableFuture<>();

        String message = onComputingFiber(() -> {
            Thread own = Thread.currentThread();
            try {
                fibers.compute(2, () -> {
                    if (Thread.currentThread().equals(own)) {
                        helped.join();
                        return;
                    }
                    helped.complete(null);
                    throw new IllegalStateException("from the helper");
                });
                return "nothing was thrown";
            } catch (IllegalStateException e) {
                return String.valueOf(e.getMessage());
            }
        });

        assertThat(message).isEqualTo("from the helper");
    }

    @Test
    void aTaskWaitsForTheTurnOfTheFiberThatAsksForIt() {
        CompletableFuture<Boolean> ran = new CompletableFuture<>();

        boolean ranAtOnce = fibers.enter(() -> {
            fibers.runInTurn(() -> ran.complete(true));
            return ran.isDone();
        });

        assertThat(ranAtOnce).isFalse();
        assertThat(ran.join()).isTrue();
    }

    @Test
    void enteringFromATurnFailsAndLeavesTheNodeWorking() {
        assertThatIllegalStateException().isThrownBy(() -> fibers.enter(() -> fibers.enter(() -> 1)));
        assertThatIllegalStateException().isThrownBy(() -> fibers.enter(() -> fibers.join(fibers.begin(() -> 1))));
        CompletableFuture<Throwable> inTurn = new CompletableFuture<>();
        fibers.runInTurn(() -> inTurn.complete(catchThrowable(() -> fibers.enter(() -> 1))));
        assertThat(inTurn.join()).isInstanceOf(IllegalStateException.class);

        assertThat(fibers.enter(() -> 1)).isEqualTo(1);
    }

    @Test
    void aVirtualThreadThatAFiberStartsHoldsNoFiberUp() {
        AtomicBoolean released = new AtomicBoolean();
        CompletableFuture<Void> spinning = new CompletableFuture<>();
        var _ = fibers.enter(() -> Thread.startVirtualThread(() -> {
            spinning.complete(null);
            while (!released.get()) {
                Thread.onSpinWait();
            }
        }));
        spinning.join();

        assertThat(fibers.begin(() -> released.getAndSet(true))).succeedsWithin(Duration.ofSeconds(50));
    }

    @Test
    void fibersThatSetTimersWhileOtherThreadsWakeThemNeverHang() {
        List<CompletableFuture<Void>> callers = new ArrayList<>();
        for (int caller = 0; caller < 8; caller++) {
            Runnable calls = () -> {
                for (int call = 0; call < 5_000; call++) {
                    assertThat(fibers.enter(() -> fibers.awaitDone(CompletableFuture.runAsync(() -> {}), 60_000)))
                            .isTrue();
                }
            };
            callers.add(CompletableFuture.runAsync(
                    calls, task -> Thread.ofPlatform().daemon().start(task)));
        }

        assertThat(CompletableFuture.allOf(callers.toArray(CompletableFuture<?>[]::new)))
                .succeedsWithin(Duration.ofSeconds(50));
    }

    private <T> T onComputingFiber(Supplier<T> body) {
        CompletableFuture<T> result = new CompletableFuture<>();
        fibers.newScope().spawnComputing(() -> result.complete(body.get()));
        return result.join();
    }
}
