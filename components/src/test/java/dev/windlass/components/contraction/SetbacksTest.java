package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Channel;
import dev.windlass.api.Finish;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Loop;
import dev.windlass.api.Outbox;
import dev.windlass.api.Retry;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.split.Setbacks;
import dev.windlass.components.contraction.stages.ForwardingPhase;
import dev.windlass.components.link.AccountId;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.loop.PassHeadroom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A part of the work for removals that fails every time costs only time. */
class SetbacksTest {
    private static final int ACCOUNTS = 400;

    private final Random random = new Random(1);
    private final List<String> log = new ArrayList<>();
    private final RetractingRun run = new RetractingRun(
            breakable(JobPlan.of(new Contraction(), Map.of())),
            LocalRunner.Options.defaults().withPartitions(3));

    /** The job fails whenever it uses a channel whose name matches this. */
    private String broken = "";

    private int failures;

    @BeforeEach
    void linkARing() {
        IntStream.range(1, ACCOUNTS).forEach(account -> run.link(account, account / 2));
        close();
    }

    @AfterEach
    void everyWindowWasExact() {
        try (run) {
            IntStream.range(0, run.window()).forEach(window -> SplitChecks.assertExact(run, window, random));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"repair/.*", "repair/probes", "repair/labels-wanted", "repair/cut-off"})
    void aRepairThatKeepsFailingGivesWayToARebuild(String channels) {
        broken = channels;
        run.retractAccount(AccountId.of(0));
        run.retractPair(AccountId.of(20), AccountId.of(40), null);

        closeUntilApplied();

        assertThat(failures).isEqualTo(3);
        assertThat(log).anyMatch(line -> line.endsWith("since the work for removals keeps failing."));
        assertThat(setbacksShown()).isZero();
    }

    @Test
    void aRebuildSwitchesAlthoughLaterRetractionsWouldFailItsWindow() {
        broken = "repair/.*";
        for (int account = 20; !run.wasRetractedBy(run.window() - 1, AccountId.of(20)); account++) {
            assertThat(run.window()).isLessThan(30);
            run.retractAccount(AccountId.of(account));
            close();
        }
    }

    @Test
    void aRepairThatFailsOnceIsTriedAgain() {
        broken = "repair/.*";
        run.retractAccount(AccountId.of(20));
        close();
        close();
        assertThat(setbacksShown()).isOne();

        broken = "";
        closeUntilApplied();

        assertThat(log).noneMatch(line -> line.contains("rebuild"));
    }

    @Test
    void windowsGoOnWhileEvenARebuildFails() {
        broken = "(repair|rebuild)/.*";
        run.retractAccount(AccountId.of(20));
        IntStream.range(0, 20).forEach(_ -> close());
        assertThat(run.hasPending()).isTrue();
        assertThat(setbacksShown()).isEqualTo(failures).isBetween(4L, 15L);

        broken = "";
        closeUntilApplied();
    }

    private long setbacksShown() {
        return run.runner.open(run.window() - 1).total(Setbacks.COUNT);
    }

    private void closeUntilApplied() {
        int last = run.window() + 30;
        do {
            close();
            assertThat(run.window()).isLessThan(last);
        } while (run.hasPending());
    }

    /** Runs a window with a new link, and after a failure runs it again as a cluster does. */
    private void close() {
        run.link(ACCOUNTS + run.window(), 1 + random.nextInt(ACCOUNTS - 1));
        try {
            run.close(4);
        } catch (EngineException _) {
            failures++;
            run.runner.setSpare(PassHeadroom.UNLIMITED.with(Retry.AFTER_OWN_WORK));
            run.close(4);
            run.runner.setSpare(PassHeadroom.UNLIMITED);
        }
    }

    private JobPlan breakable(JobPlan plan) {
        JobPlan.Stage stage = plan.stages().getFirst();
        Loop.Factory loops = context -> new Breakable(stage.loop().create(context));
        return new JobPlan(plan.input(), List.of(stage.withLoop(loops)), plan.declarations());
    }

    private final class Breakable implements Loop {
        private final Loop loop;

        Breakable(Loop loop) {
            this.loop = loop;
        }

        @Override
        public void entry(Superstep step) {
            loop.entry(watched(step));
        }

        @Override
        public void step(Superstep step) {
            loop.step(watched(step));
        }

        @Override
        public void finish(Finish finish) {
            loop.finish(finish);
        }

        private Superstep watched(Superstep step) {
            return new ForwardingPhase(step) {
                @Override
                public Outbox outbox(Channel channel) {
                    if (channel.name().matches(broken)) {
                        throw new IllegalStateException("Broken");
                    }
                    return super.outbox(channel);
                }

                @Override
                public void log(String line) {
                    log.add(line);
                }
            };
        }
    }
}
