package dev.windlass.components;

import static dev.windlass.components.testing.Harness.assertBalanced;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.windlass.api.Keys;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.testing.Graphs;
import dev.windlass.components.testing.Harness;
import dev.windlass.engine.local.LocalRunner;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class ComponentsJobTest {
    private static final int WINDOWS = 12;

    static Stream<Arguments> jobsPartitionsAndSeeds() {
        return Arrays.stream(ComponentsJob.values())
                .flatMap(job -> Stream.of(1, 3, 64)
                        .flatMap(partitions ->
                                IntStream.range(0, 6).mapToObj(seed -> Arguments.of(job, partitions, seed))));
    }

    @ParameterizedTest
    @MethodSource("jobsPartitionsAndSeeds")
    void everyWindowIsExactWhenNewAndAsHistory(ComponentsJob job, int partitions, int seed) {
        try (Harness harness = new Harness(job, job::reader, partitions, seed % 2 == 1)) {
            List<List<Link>> windows = Graphs.randomWindows(1_000L * partitions + seed, WINDOWS);
            for (int window = 0; window < WINDOWS; window++) {
                harness.run(windows.get(window));
                harness.assertExact(window);
            }
            IntStream.range(0, WINDOWS).forEach(harness::assertExact);
        }
    }

    @ParameterizedTest
    @EnumSource
    void idsThatLookOrHashAlikeStayApart(ComponentsJob job) {
        List<AccountId> ids = new ArrayList<>(textsWithOneHash());
        assertThat(ids.get(0).key()).isEqualTo(ids.get(1).key());
        ids.add(AccountId.of(ids.getFirst().key()));
        Stream.of("0", "-1", "9223372036854775807", "-9223372036854775808", "Aa", "BB", "7", "007")
                .map(AccountId::parse)
                .forEach(ids::add);
        try (Harness harness = new Harness(job, 3)) {
            harness.run(List.of());
            harness.run(ids.stream().map(id -> Graphs.link(id, id)).toList());
            harness.run(ids.stream()
                    .map(id -> Graphs.link(id, AccountId.parse("partner of " + id)))
                    .toList());
            harness.run(ids.stream().map(id -> Graphs.link(id, ids.getFirst())).toList());

            IntStream.range(0, 4).forEach(harness::assertExact);
            assertThat(harness.reader(1).components()).isEqualTo(11);
            assertThat(harness.reader(2).components()).isEqualTo(11);
            assertThat(harness.reader(3).components()).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @CsvSource({"PROPAGATION, false", "PROPAGATION, true", "CONTRACTION, false", "CONTRACTION, true"})
    void aHubLeavesTheBusiestPartitionNearTheMedian(ComponentsJob job, boolean text) {
        List<Link> star = Graphs.star(0, 100_000).stream()
                .map(link -> text ? Graphs.link(AccountId.parse("hub"), AccountId.parse("leaf" + link.dst())) : link)
                .toList();
        try (Harness harness = new Harness(job, 16)) {
            assertBalanced(harness.run(star));
            // Now the hub's neighbours all join a second hub, and get a new label.
            assertBalanced(harness.run(star.stream()
                    .map(link -> Graphs.link(AccountId.of(-1), link.dst()))
                    .toList()));
            harness.assertExact(0);
            harness.assertExact(1);
        }
    }

    @ParameterizedTest
    @EnumSource
    void severalThreadsGiveTheSameRings(ComponentsJob job) {
        Random random = new Random(1);
        var options = LocalRunner.Options.defaults().withPartitions(16).withThreads(8);
        try (Harness harness = new Harness(job, job::reader, options)) {
            harness.run(Graphs.star(0, 100_000));
            for (int links : List.of(100_000, 5_000)) {
                harness.run(random.longs(links, 50_000, 400_000)
                        .mapToObj(src -> Graphs.link(src, random.nextLong(50_000, 400_000)))
                        .toList());
            }
            IntStream.range(0, 3).forEach(harness::assertExact);
        }
    }

    @ParameterizedTest
    @EnumSource
    void anExportTakesSeveralPagesFromALargePartition(ComponentsJob job) {
        try (Harness harness = new Harness(job, 1)) {
            harness.run(Graphs.star(0, 2 * 32_768 - 1));

            harness.assertExact(0);
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> harness.reader(0).labels(2, 2));
        }
    }

    @Test
    void jobsArePickedByName() {
        assertThat(ComponentsJob.named("propagation")).isEqualTo(ComponentsJob.PROPAGATION);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ComponentsJob.named("gossip"))
                .withMessageContaining("propagation");
    }

    /** Varies the first word of a text until a second word of ASCII cancels the difference that it makes to the hash. */
    private static List<AccountId> textsWithOneHash() {
        ByteBuffer text = ByteBuffer.wrap("collidesAAAAAAAA".getBytes(US_ASCII)).order(ByteOrder.LITTLE_ENDIAN);
        AccountId first = AccountId.parse(new String(text.array(), US_ASCII));
        long state = Keys.mix(Keys.mix(16) ^ text.getLong(0)) ^ text.getLong(8);
        for (int attempt = 10_000_000; ; attempt++) {
            text.put(0, Integer.toString(attempt).getBytes(US_ASCII));
            text.putLong(8, state ^ Keys.mix(Keys.mix(16) ^ text.getLong(0)));
            if ((text.getLong(8) & 0x8080808080808080L) == 0) {
                return List.of(first, AccountId.parse(new String(text.array(), US_ASCII)));
            }
        }
    }
}
