package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.platform.Network;
import dev.windlass.simulation.world.NodeProcess;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/**
 * Whatever a job throws, and wherever, only its window or its query fails. The places are not listed here: they are all
 * the paths through the engine on which a sound run calls the job, so a new one is covered as soon as it exists.
 */
class JobBoundaryTest {
    private static final String CAUSE = "Out of cheese";
    private static final long GOOD_WINDOW = 1;
    private static final long BAD_WINDOW = 2;

    @TestFactory
    Stream<DynamicTest> aWindowFailsAndIsExactOnceTheJobIsMended() {
        Set<String> paths = new TreeSet<>();
        Scenario sound = new Scenario(1);
        sound.run(() -> {
            publishGoodWindow(sound);
            sound.probe.anyCall = () -> paths.add(pathThroughEngine());
            sound.submit(BAD_WINDOW, 200);
            // Some paths depend on who is last at a barrier, so this run makes just the calls of those that fail.
            sound.close(BAD_WINDOW);
            sound.await("publish the window", () -> sound.clients.status().published() == BAD_WINDOW);
        });
        assertThat(paths).anyMatch(path -> path.contains("coordinator.")).anyMatch(path -> path.contains("exchange."));
        return paths.stream()
                .flatMap(path -> throwables()
                        .map(thrown -> dynamicTest(thrown.getClass() + " in " + path, () -> failWindow(path, thrown))));
    }

    @TestFactory
    Stream<DynamicTest> aQueryFailsAndTheNextIsAnswered() {
        return throwables()
                .map(thrown -> dynamicTest(thrown.getClass().getName(), () -> {
                    Scenario s = new Scenario(1);
                    s.run(() -> {
                        publishGoodWindow(s);
                        s.probe.anyCall = () -> sneak(thrown);
                        assertThatQueryFails(s, CAUSE);
                        s.probe.anyCall = () -> {};
                        s.clients.verify(1);
                    });
                }));
    }

    @Test
    void anAnswerThatCannotBeSentFailsItsQuery() {
        Scenario s = new Scenario(1);
        s.nodes = 2;
        s.partitions = 2;
        s.run(() -> {
            publishGoodWindow(s);
            s.probe.answer = _ -> null;
            assertThatQueryFails(s, "returned null");

            Rows huge = new Rows(1);
            huge.add(0);
            huge.appendBytes(new byte[Network.MAX_FRAME_BYTES], 0, Network.MAX_FRAME_BYTES);
            s.probe.answer = _ -> huge;
            assertThatQueryFails(s, "limit is 96 MiB");
        });
    }

    private static Stream<Throwable> throwables() {
        return Stream.of(
                new ArithmeticException(CAUSE),
                new ExceptionInInitializerError(new IllegalStateException(CAUSE)),
                new Error(CAUSE + "!".repeat(5_000)),
                new IOException(CAUSE));
    }

    private static void failWindow(String path, Throwable thrown) {
        Scenario s = new Scenario(1);
        s.run(() -> {
            publishGoodWindow(s);
            s.probe.anyCall = () -> {
                if (pathThroughEngine().equals(path)) {
                    sneak(thrown);
                }
            };
            s.submit(BAD_WINDOW, 200);
            s.close(BAD_WINDOW);
            s.await("show the failure", () -> s.clients.status().blockedBy().contains(CAUSE));
            assertThat(s.clients.status().blockedBy())
                    .startsWith("The job has failed, and will be tried again. Window " + BAD_WINDOW)
                    .hasSizeLessThan(3_000);
            assertThat(s.clients.status().published()).isEqualTo(GOOD_WINDOW);
            s.clients.readWhole(GOOD_WINDOW);
            assertThat(s.cluster.nodes().stream().map(s.cluster::process)).allMatch(NodeProcess::isAlive);

            s.probe.anyCall = () -> {};
            s.clients.verify(2);
        });
    }

    private static void assertThatQueryFails(Scenario s, String words) {
        Query query = s.cluster.plan().declared(Query.class).getFirst();
        Rows request = new Rows(1);
        request.add(0);
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        s.cluster
                .process(0)
                .start(() -> failure.complete(catchThrowable(
                        () -> s.cluster.engine(0).open(GOOD_WINDOW).askAll(query, request))));
        s.await("end the query", failure::isDone);
        assertThat(failure.join())
                .hasMessageContaining(words)
                .isInstanceOfSatisfying(
                        EngineException.class,
                        refusal -> assertThat(refusal.reason()).isEqualTo(EngineException.Reason.JOB_FAILED));
    }

    private static void publishGoodWindow(Scenario s) {
        s.submit(GOOD_WINDOW, 200);
        s.clients.publish(GOOD_WINDOW);
    }

    /** Names the engine's methods on the stack. */
    private static String pathThroughEngine() {
        List<String> skipped = List.of("fiber.", "platform.");
        return StackWalker.getInstance()
                .walk(frames -> frames.filter(frame -> frame.getClassName().startsWith("dev.windlass.engine."))
                        .map(frame -> frame.getClassName().substring("dev.windlass.engine.".length()) + "."
                                + frame.getMethodName())
                        .filter(name -> skipped.stream().noneMatch(name::startsWith))
                        .collect(Collectors.joining(" < ")));
    }

    /** Throws a checked exception without declaring it, as other JVM languages do. */
    @SuppressWarnings("unchecked")
    private static <T extends Throwable> void sneak(Throwable thrown) throws T {
        throw (T) thrown;
    }
}
