package dev.windlass.engine.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Limit;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.platform.ThreadScheduler;
import dev.windlass.engine.protocol.CoordinatorCalls.SetCancelled;
import dev.windlass.engine.protocol.CoordinatorCalls.UseWallClock;
import dev.windlass.engine.protocol.Orders;
import dev.windlass.engine.read.Ask;
import dev.windlass.engine.read.PartitionRows;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class RpcTest {
    private static final long TIMEOUT_MILLIS = 3_000;

    /** A waiting call sends no more than one chaser for each ping's time. */
    private static final int FRAMES_IN_OVER_A_TIME_OUT = (int) (TIMEOUT_MILLIS / Rpc.PING_MILLIS) + 3;

    private final End[] ends = {new End(0), new End(1)};
    private final CompletableFuture<Void> asked = new CompletableFuture<>();
    private final CompletableFuture<Boolean> callerWaited = new CompletableFuture<>();

    @BeforeEach
    void listen() {
        for (End end : ends) {
            end.rpc.serve(UseWallClock.class, _ -> {
                asked.complete(null);
                return end.fibers.await(new CompletableFuture<Request.Done>());
            });
            end.rpc.serveThrough(_ -> MemoryAccount.unlimited().open(Use.ANSWERS), Ask.class, (ask, _) -> {
                if (ask.bulk()) {
                    end.fibers.sleep(2 * TIMEOUT_MILLIS);
                    callerWaited.complete(Callers.current().test(2 * TIMEOUT_MILLIS));
                }
                return new Ask.Answers(ask.requests());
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
        CompletableFuture<Request.Done> answer =
                ends[0].fibers.begin(() -> ends[0].rpc.call(1, new UseWallClock(), Fibers.FOREVER, () -> true));
        asked.join();

        ends[0].crashWatcher.accept(1);

        assertThatThrownBy(() -> ends[0].fibers.join(answer))
                .isInstanceOf(EngineException.class)
                .hasMessageContaining("Node 1");
    }

    @Test
    void aTransferOutlastsItsTimeOutWhileItsRequestOrItsAnswerIsOnTheLine() {
        ends[0].holdBulk();
        ends[1].holdBulk();

        CompletableFuture<Ask.Answers> answer = transfer();
        ends[0].releaseBulkAfter(FRAMES_IN_OVER_A_TIME_OUT, answer);
        ends[1].releaseBulkAfter(2 * FRAMES_IN_OVER_A_TIME_OUT, answer);

        assertThat(answer.join().found()).isEmpty();
    }

    @Test
    void aTransferEndsIfItsRequestIsLostThoughTheNodeAnswersPings() {
        ends[0].holdBulk();
        CompletableFuture<Ask.Answers> answer = transfer();
        ends[0].awaitHeld(2, answer);

        ends[0].held = null;

        assertThatThrownBy(() -> ends[0].fibers.join(answer)).hasMessageContaining("did not answer");
    }

    @Test
    void aTransferEndsIfTheNodeIsSilent() {
        ends[1].receiver = (_, _) -> {};

        assertThatThrownBy(() -> ends[0].fibers.join(transfer())).hasMessageContaining("did not answer");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anExportWaitsForANodeThatIsStillServingItAndSaysSo(int node) {
        Ask ask = new Ask(0, 0, "echo", List.of(), /* bulk= */ true, 0);

        Ask.Answers answers =
                ends[0].fibers.enter(() -> ends[0].rpc.transfer(node, ask, TIMEOUT_MILLIS, () -> true, _ -> {}));

        assertThat(answers.found()).isEmpty();
        assertThat(callerWaited.join()).isTrue();
    }

    private CompletableFuture<Ask.Answers> transfer() {
        Ask ask = new Ask(0, 0, "echo", List.of(), false, 0);
        return ends[0].fibers.begin(() -> ends[0].rpc.transfer(1, ask, TIMEOUT_MILLIS, () -> true, _ -> {}));
    }

    @Test
    void aGateRefusesARequestBeforeItWaitsForATurn() {
        CompletableFuture<Void> holdsTurn = new CompletableFuture<>();
        CompletableFuture<Void> refused = new CompletableFuture<>();
        MemoryAccount account = MemoryAccount.unlimited();
        Gate<SetCancelled> gate = _ -> {
            if (account.reservedBytes(Use.INTAKE) > 0) {
                throw EngineException.unavailable("No room");
            }
            Reservation reservation = account.reserve(Use.INTAKE, 1);
            asked.complete(null);
            return reservation;
        };
        ends[1].rpc.serveThrough(gate, SetCancelled.class, (_, _) -> new Request.Done());
        ends[0].rpc.serve(SetCancelled.class, _ -> new Request.Done());
        ends[1].fibers.spawn(() -> {
            holdsTurn.complete(null);
            refused.join();
        });
        holdsTurn.join();
        Supplier<Request.Done> call =
                () -> ends[0].rpc.call(1, new SetCancelled(false, new Orders.Basis(0, 0)), 30_000, () -> true);

        CompletableFuture<Request.Done> first = ends[0].fibers.begin(call);
        asked.join();
        assertThatThrownBy(() -> ends[0].fibers.enter(call)).hasMessage("No room");
        refused.complete(null);

        assertThat(first.join()).isNotNull();
        assertThat(ends[1].fibers.enter(() -> account.reservedBytes(Use.INTAKE)))
                .isZero();
    }

    @Test
    void aRequestFromALaterReleaseIsRefusedAtOnceAndItsNoticeIsPassedOver() {
        // Each has an empty body with the number 2,000. The request is call 5.
        ends[1].receiver.receive(0, HexFormat.of().parseHex("827d00"));
        assertThat(ends[1].sent).isEmpty();

        ends[1].receiver.receive(0, HexFormat.of().parseHex("0801" + "110500000000000000" + "827d00"));

        assertThat(ends[1].sent)
                .map(Envelope::decode)
                .containsExactly(new Envelope(
                        Envelope.Kind.ANSWER,
                        5,
                        new Envelope.Refusal(
                                EngineException.Reason.UNAVAILABLE,
                                "Node 1 runs a release that does not know this request")));
    }

    @Test
    void anAnswerFromALaterReleaseEndsItsCall() {
        CompletableFuture<Request.Done> answer =
                ends[0].fibers.begin(() -> ends[0].rpc.call(1, new UseWallClock(), Fibers.FOREVER, () -> true));
        asked.join();

        ends[0].receiver.receive(1, HexFormat.of().parseHex("0802" + "827d00"));

        assertThatThrownBy(() -> ends[0].fibers.join(answer)).hasMessageContaining("cannot read the answer of node 1");
    }

    @Test
    void anotherFiberRunsWhileALargeFrameIsWritten() {
        Rows rows = new Rows(1);
        LongStream.range(0, 1 << 20).forEach(rows::add);
        CompletableFuture<Void> otherRan = new CompletableFuture<>();
        // With every compute thread waiting for the other fiber, only a frame that is written in turn can go before it.
        ends[0].occupyComputeThreadsUntil(otherRan);

        Ask.Answers answers = ends[0].fibers.enter(() -> {
            ends[0].fibers.spawn(() -> {
                ends[0].sent.add(new byte[0]);
                otherRan.complete(null);
            });
            Ask ask = new Ask(0, 0, "echo", List.of(new PartitionRows(0, rows)), false, 0);
            return ends[0].rpc.call(1, ask, Fibers.FOREVER, () -> true);
        });

        assertThat(ends[0].sent.getFirst().length).isZero();
        assertThat(answers.found().getFirst().rows().get(rows.size() - 1, 0)).isEqualTo(rows.size() - 1);
    }

    /** One node, whose frames arrive on the thread that sends them. */
    private final class End implements Network {
        final int id;
        final ThreadScheduler scheduler = new ThreadScheduler(1);
        final Fibers fibers = new Fibers(scheduler, 2);
        final List<byte[]> sent = new CopyOnWriteArrayList<>();
        final Rpc rpc;
        Receiver receiver = (_, _) -> {};
        IntConsumer crashWatcher = _ -> {};
        volatile @Nullable List<byte[]> held;

        End(int id) {
            this.id = id;
            this.rpc = new Rpc(id, fibers, this, 0, Limit.LARGE_MESSAGE_BYTES.standard());
        }

        void occupyComputeThreadsUntil(CompletableFuture<Void> end) {
            for (int task = 0; task < 16; task++) {
                var _ = scheduler.compute(end::join);
            }
        }

        @Override
        public void send(int node, Lane lane, byte[] frame) {
            sent.add(frame);
            List<byte[]> line = held;
            if (lane == Lane.BULK && line != null) {
                line.add(frame);
            } else {
                ends[node].receiver.receive(id, frame);
            }
        }

        void holdBulk() {
            held = new CopyOnWriteArrayList<>();
        }

        void awaitHeld(int frames, CompletableFuture<?> call) {
            while (Objects.requireNonNull(held).size() < frames && !call.isDone()) {
                fibers.enter(() -> fibers.awaitDone(new CompletableFuture<>(), 10));
            }
        }

        void releaseBulkAfter(int frames, CompletableFuture<?> call) {
            awaitHeld(frames, call);
            Objects.requireNonNull(held).forEach(frame -> ends[1 - id].receiver.receive(id, frame));
            held = null;
        }

        @Override
        public void runAmongFrames(long delayNanos, Runnable task) {
            CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS).execute(task);
        }

        @Override
        public void listen(Receiver newReceiver) {
            receiver = newReceiver;
        }

        @Override
        public CompletableFuture<PortState> tryClientPort(int node) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void watchCrashes(IntConsumer watcher) {
            crashWatcher = watcher;
        }
    }
}
