package dev.windlass.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class KeyOwnersTest {
    private static final String OF_PARTITION_0 = "k1";
    private static final String OF_PARTITION_1 = "k2";

    private final KeyOwners<String> owners = new KeyOwners<>();

    /** The engine's {@code SubmitTest} has the same cases. */
    @Test
    void keysHaveThePartitionsThatTheNodesGiveThem() {
        assertThat(List.of("a", "first", "12345678", "batch-2026-03-04/000017"))
                .map(key -> KeyOwners.partitionOf(key, 1_000))
                .containsExactly(470, 46, 330, 988);
    }

    @Test
    void aPartitionIsFollowedToAnotherNodeAndBack() {
        assertThat(owners.ownerOf(OF_PARTITION_0)).isNull();
        owners.note("a", "0/2");
        assertThat(owners.ownerOf(OF_PARTITION_0)).isEqualTo("a");
        assertThat(owners.ownerOf(OF_PARTITION_1)).isNull();

        owners.note("b", "0,1/2");
        assertThat(owners.ownerOf(OF_PARTITION_0)).isEqualTo("b");
        owners.note("a", "0/2");
        assertThat(owners.ownerOf(OF_PARTITION_0)).isEqualTo("a");
        assertThat(owners.ownerOf(OF_PARTITION_1)).isEqualTo("b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "0", "/2", "0/0", "0,/2", "-1/2", "0/99999999999", "x"})
    void aNodeWhoseHeaderIsMissingOrMalformedOwnsNothing(String header) {
        owners.note("a", "0/2");
        owners.note("a", header);

        assertThat(owners.ownerOf(OF_PARTITION_0)).isNull();
    }

    @Test
    void batchesGoToTheirOwnerUntilItFails() throws IOException {
        ClientOptions options = ClientOptions.defaults()
                .withAttemptTimeout(Duration.ofSeconds(30))
                .withAutomaticHolds(false);
        AtomicBoolean isSecondDown = new AtomicBoolean();
        try (FakeNode first = owning("0/2", () -> false);
                FakeNode second = owning("1/2", isSecondDown::get);
                WindlassClient client = new WindlassClient(List.of(first.url(), second.url()), options)) {
            for (int round = 0; round < 2; round++) {
                assertThat(send(client, OF_PARTITION_1)).isIn(0, 1);
            }
            for (int round = 0; round < 3; round++) {
                assertThat(send(client, OF_PARTITION_1)).isEqualTo(1);
            }
            assertThat(send(client, OF_PARTITION_0)).isEqualTo(0);

            isSecondDown.set(true);
            assertThat(send(client, OF_PARTITION_1)).isEqualTo(0);
        }
    }

    @Test
    void marksGoOnlyToOwnersOnceAllAreKnown() throws IOException {
        ClientOptions options = ClientOptions.defaults()
                .withAttemptTimeout(Duration.ofSeconds(30))
                .withAutomaticHolds(false);
        try (FakeNode first = marking(owning("0/2", () -> false), 0);
                FakeNode second = marking(owning("1/2", () -> false), 1);
                FakeNode idle = marking(new FakeNode(), 2);
                WindlassClient client = new WindlassClient(List.of(first.url(), second.url(), idle.url()), options)) {
            assertThat(nodesOfSixMarks(client)).containsOnly(0L, 1L, 2L);

            assertThat(List.of(send(client, OF_PARTITION_0), send(client, OF_PARTITION_1)))
                    .containsExactly(0, 1);

            assertThat(nodesOfSixMarks(client)).containsOnly(0L, 1L);
        }
    }

    private static List<Long> nodesOfSixMarks(WindlassClient client) {
        return LongStream.range(0, 6)
                .mapToObj(time ->
                        client.writers().mark("a", time, Duration.ofSeconds(10)).mark())
                .toList();
    }

    /** Has a fake node give its number as the mark in its receipts. */
    private static FakeNode marking(FakeNode node, int number) {
        node.healthy = true;
        return node.serve("/v1/writers/", exchange -> FakeNode.answer(exchange, 200, "{\"mark\": " + number + "}"));
    }

    private static int send(WindlassClient client, String key) {
        return client.send(Batch.of(key, List.of(new Link("1", "2", 3)))).accepted();
    }

    /**
     * Returns a fake node that claims some partitions. Its verdicts give its partition as the number of accepted links, so a test
     * can see which node answered.
     */
    private static FakeNode owning(String partitions, BooleanSupplier isDown) throws IOException {
        FakeNode node = new FakeNode();
        node.healthy = true;
        return node.serve("/v1/links", exchange -> {
            if (isDown.getAsBoolean()) {
                throw new IOException("The server drops the connection");
            }
            exchange.getResponseHeaders().add(KeyOwners.HEADER, partitions);
            FakeNode.answer(exchange, 200, "{\"accepted\": " + partitions.charAt(0) + ", \"rejected\": []}");
        });
    }
}
