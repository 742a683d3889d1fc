package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.windlass.api.Rows;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.tags.TagRows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Requester;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.simulation.workload.RetractedLinks;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A change without a key is held up just after its node has seen that the client still waits. */
class GivenUpChangesTest {
    private static final AccountId ACCOUNT = AccountId.of(7);

    private final RetractedLinks workload = new RetractedLinks(24, 0, Map.of());
    private final Scenario s = new Scenario(1);
    private final Submission adding = tag("add", true);
    private final Submission removing = tag("remove", false);
    private boolean hasLeft;

    @BeforeEach
    void prepare() {
        s.workload = workload;
        s.clock = ClockMode.MANUAL;
    }

    @Test
    void itDoesNotUndoItsClientsLaterChange() {
        s.run(() -> {
            holdUp(adding, () -> {
                hasLeft = true;
                submit(removing);
            });

            assertThat(verdictOn(adding)).isNull();
        });
    }

    @Test
    void norDoesItAtANewOwner() {
        s.run(() -> {
            holdUp(adding, () -> {
                hasLeft = true;
                s.crash(s.cluster.process(0), 20_000);
                submit(removing);
            });

            assertThat(verdictOn(adding)).isNull();
        });
    }

    @Test
    void aRetractionDoesNotReachIntoWindowsThatOpenedAfterItsClientLeft() {
        s.run(() -> {
            RetractionRows names = new RetractionRows();
            names.addAccount(ACCOUNT);
            Submission retraction = Submission.covering("hub", 1, workload.retraction(names, null), new byte[0]);
            holdUp(retraction, () -> {
                hasLeft = true;
                s.close(2);
                s.world.sleep(2_000);
            });

            assertThat(verdictOn(retraction)).isNull();
        });
    }

    @Test
    void itIsMadeIfItsClientGoesOnWaiting() {
        s.run(() -> {
            holdUp(adding, () -> submit(removing));

            assertThat(verdictOn(adding)).isNotNull();
        });
    }

    private void holdUp(Submission change, Runnable meanwhile) {
        s.clients.awaitHealth();
        AtomicInteger checks = new AtomicInteger();
        Requester client = () -> {
            if (hasLeft) {
                throw new EngineException(EngineException.Reason.OVERLOADED, "The client has left");
            }
            if (checks.getAndIncrement() == 0) {
                meanwhile.run();
            }
        };
        Throwable failure = catchThrowable(() -> ScopedValue.where(Requester.CURRENT, client)
                .call(() -> s.cluster.engine(1).submitWhileAwaited(change)));
        assertThat(failure == null ? null : failure.getMessage()).isEqualTo(hasLeft ? "The client has left" : null);
    }

    private static Submission tag(String key, boolean added) {
        Rows change = TagRows.of("fraud", added, AccountIds.of(ACCOUNT));
        return Submission.ordered(key, 1, change, new byte[0]);
    }

    private void submit(Submission submission) {
        var _ = BackupTest.call(s, node -> node.submit(submission));
    }

    private @Nullable Verdict verdictOn(Submission change) {
        return BackupTest.call(s, node -> node.stateOf(change.key())).verdict();
    }
}
