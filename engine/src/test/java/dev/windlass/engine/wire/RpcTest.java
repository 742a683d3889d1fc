package dev.windlass.engine.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.platform.ThreadScheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RpcTest {
    private final End[] ends = {new End(0), new End(1)};
    private final CompletableFuture<Void> asked = new CompletableFuture<>();

    record Question() implements Request<Request.Done> {}

    record Bulky() implements Request<Request.Done> {}

    @BeforeEach
    void listen() {
        for (End end : ends) {
            end.rpc.serve(Question.class, _ -> {
                asked.complete(null);
                return end.fibers.await(new CompletableFuture<Request.Done>());
            });
            end.rpc.listen();
        }
    }

    @Test
    void aNodeWhoseFibersAreAllHeldUpStillShowsAPulse() {
        CompletableFuture<Integer> pulse = new CompletableFuture<>();
        CompletableFuture<Void> holdsTurn = new CompletableFuture<>();
        ends[0].rpc.onPulse(pulse::complete);
        ends[1].fibers.spawn(() -> {
            holdsTurn.complete(null);
            pulse.join();
        });
        holdsTurn.join();

        ends[0].fibers.spawn(() -> ends[0].rpc.ping(1));

        assertThat(pulse.join()).isEqualTo(1);
    }

    @Test
    void aCrashEndsACallThatWouldWaitForEver() {
        Supplier<Request.Done> answer =
                ends[0].fibers.begin(() -> ends[0].rpc.call(1, new Question(), Fibers.FOREVER, () -> true));
        asked.join();

        ends[0].crashWatcher.accept(1);

        assertThatThrownBy(answer::get).isInstanceOf(EngineException.class).hasMessageContaining("Node 1");
    }

    @Test
    void aGateRefusesARequestBeforeItWaitsForATurn() {
        CompletableFuture<Void> holdsTurn = new CompletableFuture<>();
        CompletableFuture<Void> refused = new CompletableFuture<>();
        Semaphore room = new Semaphore(1);
        Gate<Bulky> gate = new Gate<>() {
            @Override
            public void enter(Bulky request) {
                if (!room.tryAcquire()) {
                    throw EngineException.unavailable("No room");
                }
                asked.complete(null);
            }

            @Override
            public void leave(Bulky request) {
                room.release();
            }
        };
        ends[1].rpc.serveThrough(gate, Bulky.class, _ -> new Request.Done());
        ends[0].rpc.serve(Bulky.class, _ -> new Request.Done());
        ends[1].fibers.spawn(() -> {
            holdsTurn.complete(null);
            refused.join();
        });
        holdsTurn.join();
        Supplier<Request.Done> call = () -> ends[0].rpc.call(1, new Bulky(), 30_000, () -> true);

        Supplier<Request.Done> first = ends[0].fibers.begin(call);
        asked.join();
        assertThatThrownBy(() -> ends[0].fibers.enter(call)).hasMessage("No room");
        refused.complete(null);

        assertThat(first.get()).isNotNull();
        room.acquireUninterruptibly();
    }

    /** One node, whose frames arrive on the thread that sends them. */
    private final class End implements Network {
        final int id;
        final Fibers fibers = new Fibers(new ThreadScheduler(1), 2);
        final Rpc rpc;
        Receiver receiver = (_, _) -> {};
        IntConsumer crashWatcher = _ -> {};

        End(int id) {
            this.id = id;
            this.rpc = new Rpc(id, fibers, this, 0);
        }

        @Override
        public void send(int node, Lane lane, byte[] frame) {
            ends[node].receiver.receive(id, frame);
        }

        @Override
        public void listen(Receiver newReceiver) {
            receiver = newReceiver;
        }

        @Override
        public void watchCrashes(IntConsumer watcher) {
            crashWatcher = watcher;
        }
    }
}
