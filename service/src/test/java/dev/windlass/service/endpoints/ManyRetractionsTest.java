package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.components.contraction.removal.RetractedNames;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.calls.Engine;
import dev.windlass.fixtures.Caller;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many retractions, past or under way, hold up no other call. */
@Timeout(120)
class ManyRetractionsTest extends ServedInMemory {
    private static final int AT_ONCE = 32;

    private final AtomicInteger engineCalls = new AtomicInteger();
    private volatile long firstWindowWithInput;

    @Test
    void listingWhatExpiredRequestsNamedTakesNoCallForEach() throws IOException {
        serveWithExpiringInput();
        List<String> expected = new ArrayList<>();
        int windows = 100;
        for (int window = 0; window < windows; window++) {
            // One retraction names more accounts than fit into a page.
            List<String> ids = IntStream.range(0, window == 50 ? 5_000 : 1)
                    .mapToObj(number -> "id-" + (expected.size() + number))
                    .toList();
            String id = node.post("/v1/retractions", "{\"accounts\": " + Caller.toJson(ids) + "}")
                    .header("Location")
                    .replace("/v1/retractions/", "");
            ids.forEach(account -> expected.add(id + " account " + RetractedNames.ofAccount(account)));
            if (window < windows - 1) {
                node.watermark((window + 1) * MINUTE).text();
            }
        }
        firstWindowWithInput = windows - 3L;
        engineCalls.set(0);

        List<String> rows = node.get("/v1/removals").rowsUnder("retraction,state,by,from,to,digest,until");

        assertThat(rows.stream()
                        .map(row -> row.split(",", -1))
                        .map(fields -> fields[0] + " " + fields[2] + " " + fields[5])
                        .sorted())
                .isEqualTo(expected.stream().sorted().toList());
        assertThat(engineCalls).hasValueLessThan(20);
    }

    @ParameterizedTest
    @CsvSource({"/v1/retractions, /v1/tags/fraud/add", "/v1/tags/fraud/add, /v1/retractions"})
    void aFloodOfOneKindOfChangeLeavesTheListsAndTheOtherKindOpen(String flooded, String other) throws Exception {
        publish(0, "1,2,0");
        // Change the tag once beforehand, since its first change also has to register its name.
        change("/v1/tags/fraud/add", 1);
        CountDownLatch waiting = new CountDownLatch(AT_ONCE);
        CompletableFuture<Void> released = new CompletableFuture<>();
        engine.beforeSubmit = () -> {
            waiting.countDown();
            released.join();
        };
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                IntStream.range(0, AT_ONCE).forEach(account -> clients.execute(() -> change(flooded, account)));
                waiting.await();
                engine.beforeSubmit = () -> {};

                change(flooded, 99).problem(429, "its limit of " + AT_ONCE);
                assertThat(node.get("/v1/deny-list").status()).isEqualTo(200);
                assertThat(node.get("/v1/watchlists").status()).isEqualTo(200);
                assertThat(change(other, 99).status()).isBetween(200, 202);
            } finally {
                released.complete(null);
            }
        }
    }

    private Caller.Answer change(String path, int account) {
        return node.post(path, "{\"accounts\": [" + account + "]}");
    }

    private void serveWithExpiringInput() throws IOException {
        InvocationHandler counting = (_, method, arguments) -> {
            engineCalls.incrementAndGet();
            if (method.getName().equals("readOrdered") && (long) arguments[0] < firstWindowWithInput) {
                throw new EngineException(EngineException.Reason.NO_LONGER_KEPT, "That input has expired");
            }
            return method.invoke(engine, arguments);
        };
        serve(ComponentsJob.CONTRACTION).attach((Engine)
                Proxy.newProxyInstance(Engine.class.getClassLoader(), new Class<?>[] {Engine.class}, counting));
    }
}
