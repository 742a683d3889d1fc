package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.Labels;
import dev.windlass.engine.EngineException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Looks up four accounts at a time in the latest window, as a payment's call does, and compares the answers with those of one large lookup. */
final class SmallLookups {
    private final Scenario s;
    private final int accounts;
    private final List<CompletableFuture<Answer>> answers = new ArrayList<>();
    private long shown;

    private record Answer(int node, long shownBefore, long window, Labels found, long millis) {}

    SmallLookups(Scenario s, int accounts) {
        this.s = s;
        this.accounts = accounts;
    }

    void startOn(int node) {
        var _ = begin(node);
    }

    CompletableFuture<?> begin(int node) {
        AccountIds ids = new AccountIds();
        IntStream.range(0, 4).forEach(_ -> ids.add(s.world.random().nextInt(accounts)));
        long start = s.world.millis();
        long shownBefore = Math.max(shown, s.clients.reader().shown());
        CompletableFuture<Void> onNode = new CompletableFuture<>();
        answers.add(onNode.thenCompose(_ -> s.cluster
                        .engine(node)
                        .readAsync(
                                OptionalLong.empty(),
                                window -> ComponentsJob.CONTRACTION
                                        .reader(window)
                                        .lookupAsync(ids)
                                        .thenApply(found -> Map.entry(window.window(), found.labels()))))
                .thenApply(found -> {
                    shown = Math.max(shown, found.getKey());
                    return new Answer(node, shownBefore, found.getKey(), found.getValue(), s.world.millis() - start);
                }));
        s.cluster.process(node).start(() -> onNode.complete(null));
        return answers.getLast();
    }

    /** Leaves the lookups that were refused for now out of the check. */
    void excuseRefusals() {
        s.await("end the lookups", () -> answers.stream().allMatch(CompletableFuture::isDone));
        answers.removeIf(answer -> answer.isCompletedExceptionally()
                && answer.exceptionNow() instanceof EngineException refusal
                && refusal.reason() == EngineException.Reason.UNAVAILABLE);
    }

    long checkAndGetLongestMillis() {
        s.await("end the lookups", () -> answers.stream().allMatch(CompletableFuture::isDone));
        Map<Long, Labels> all = new HashMap<>();
        long longest = 0;
        for (CompletableFuture<Answer> ended : answers) {
            Answer answer = ended.join();
            Labels right = all.computeIfAbsent(answer.window(), window -> lookUpAll(answer.node(), window));
            assertThat(answer.window()).isGreaterThanOrEqualTo(answer.shownBefore());
            for (int index = 0; index < answer.found().sizes().length; index++) {
                int account = (int) answer.found().accounts().get(index).key();
                assertThat(answer.found().sizes()[index]).isEqualTo(right.sizes()[account]);
                assertThat(answer.found().labels().get(index))
                        .isEqualTo(right.labels().get(account));
            }
            longest = Math.max(longest, answer.millis());
        }
        assertThat(all.values())
                .anyMatch(labels -> LongStream.of(labels.sizes()).anyMatch(size -> size > 10));
        return longest;
    }

    private Labels lookUpAll(int node, long window) {
        AccountIds ids = new AccountIds();
        LongStream.range(0, accounts).forEach(ids::add);
        CompletableFuture<Labels> found = new CompletableFuture<>();
        s.cluster
                .process(node)
                .start(() -> found.complete(ComponentsJob.CONTRACTION
                        .reader(s.cluster.engine(node).open(window))
                        .lookup(ids)));
        s.await("look up all accounts", found::isDone);
        return found.join();
    }
}
