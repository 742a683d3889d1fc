package dev.windlass.service.lists;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkRows;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.fixtures.MemoryMetadata;
import dev.windlass.fixtures.RunningCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DenyListTest {
    private static final Duration LEASE = Duration.ofMillis(300);

    private final MemoryMetadata here = new MemoryMetadata();
    private final MemoryMetadata there = here.fromAnotherNode();

    @Test
    void aNodeThatIsCutOffStopsUsingItsCopyBeforeAChangeReturns() throws InterruptedException {
        DenyList remote = new DenyList(there, datesIn(there), LEASE);
        assertThat(denies(remote, 7)).isFalse();
        there.cutOff = true;

        new DenyList(here, datesIn(here), LEASE).add(account(7));

        AtomicInteger heldUp = new AtomicInteger();
        assertThatThrownBy(() -> remote.inForce(() -> {}, heldUp::incrementAndGet))
                .isInstanceOf(EngineException.class);
        assertThat(heldUp).hasPositiveValue();
        there.cutOff = false;
        assertThat(denies(remote, 7)).isTrue();
    }

    @Test
    void aCallIsNotJudgedByTheFailureOfItsOwnRead() {
        DenyList remote = new DenyList(there, datesIn(there), LEASE);
        there.cutOff = true;
        Runnable slowCheck = () -> {
            LockSupport.parkNanos(LEASE.toNanos());
            assertThat(remote.isOutOfReach()).isFalse();
        };

        assertThatThrownBy(() -> remote.inForce(slowCheck, () -> {})).isInstanceOf(EngineException.class);
    }

    /** Only the wall clock shows the time in which the machine was suspended. */
    @Test
    void aCopyDoesNotOutlastASuspendedMachine() throws InterruptedException {
        AtomicLong millis = new AtomicLong();
        DenyList remote =
                new DenyList(there, datesIn(there), Duration.ofHours(1), () -> Instant.ofEpochMilli(millis.get()));
        assertThat(denies(remote, 7)).isFalse();

        new DenyList(here, datesIn(here), Duration.ZERO).add(account(7));
        millis.set(Duration.ofHours(1).toMillis());

        assertThat(denies(remote, 7)).isTrue();
    }

    @Test
    void aCopyServesThroughAnOutageWithinItsLease() throws InterruptedException {
        new DenyList(here, datesIn(here), Duration.ZERO).add(account(7));
        DenyList remote = new DenyList(there, datesIn(there), Duration.ofHours(1));
        assertThat(denies(remote, 7)).isTrue();

        there.cutOff = true;

        assertThat(denies(remote, 7)).isTrue();
        assertThat(denies(remote, 8)).isFalse();
    }

    @Test
    void changesThroughSeveralNodesAtOnceAreAllKept() {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int id = 0; id < 8; id++) {
                DenyList.Entries account = account(id);
                var _ = threads.submit(() -> new DenyList(here.fromAnotherNode(), datesIn(here), LEASE).add(account));
            }
        }

        assertThat(new DenyList(here, datesIn(here), LEASE).entries().accounts())
                .containsExactly("0", "1", "2", "3", "4", "5", "6", "7");
    }

    @Test
    void theCountsOfAllNodesAddUpThroughAnOutageAndEndWithTheirEntry() throws InterruptedException {
        DenyList list = new DenyList(here, datesIn(here), Duration.ZERO);
        DenyList.Entries entries = list.add(new DenyList.Entries(List.of("7"), List.of("7")));
        DeniedCounts local = new DeniedCounts(here, list, () -> 2);
        DeniedCounts remote = new DeniedCounts(there, new DenyList(there, datesIn(there), Duration.ZERO), () -> 2);
        local.add(List.of(new DeniedLinks("7", null, 1)));
        remote.add(List.of(new DeniedLinks("7", null, 10), new DeniedLinks(null, "7", 100)));
        there.cutOff = true;
        assertThatThrownBy(() -> remote.of(entries)).isInstanceOf(EngineException.class);
        there.cutOff = false;

        RunningCluster.await("the other node's counts", () -> local.of(entries).size() == 2);

        assertThat(local.of(entries)).containsExactly(new DeniedLinks("7", null, 11), new DeniedLinks(null, "7", 100));
        local.of(list.remove(account(7)));
        assertThat(remote.of(list.add(account(7)))).containsExactly(new DeniedLinks(null, "7", 100));
    }

    @Test
    void aFilterAgreesWithComparingSpellingsAndSoDoesItsNote() {
        Random random = new Random(1);
        List<String> pieces = List.of("-", "0", "1", "92", "a", "é", "è", "ip:");
        IntFunction<String> word = most -> random.ints(random.nextInt(1, most + 1), 0, pieces.size())
                .mapToObj(pieces::get)
                .collect(joining());
        for (int round = 0; round < 500; round++) {
            List<String> accounts = Stream.generate(() -> word.apply(2))
                    .limit(random.nextInt(4))
                    .distinct()
                    .toList();
            List<String> prefixes = Stream.generate(() -> word.apply(3))
                    .limit(random.nextInt(6))
                    .distinct()
                    .toList();
            Rows links = new Rows(LinkRows.WIDTH);
            BitSet denied = new BitSet();
            Map<String, Long> counts = new HashMap<>();
            for (int row = 0; row < 50; row++) {
                List<String> ends = List.of(row == 0 ? Long.toString(Long.MIN_VALUE) : word.apply(4), word.apply(4));
                byte[] both = String.join("", ends).getBytes(UTF_8);
                int srcLength = ends.getFirst().getBytes(UTF_8).length;
                LinkRows.add(links, both, 0, srcLength, srcLength, both.length - srcLength, 0, 0, 0);
                Optional<String> entry = ends.stream()
                        .flatMap(id -> Stream.concat(
                                accounts.stream().filter(id::equals).map(account -> account + " null"),
                                prefixes.stream()
                                        .filter(id::startsWith)
                                        .sorted()
                                        .map(prefix -> "null " + prefix)))
                        .findFirst();
                denied.set(row, entry.isPresent());
                entry.ifPresent(found -> counts.merge(found, 1L, Long::sum));
            }

            AccountFilter.Outcome outcome = AccountFilter.of(new DenyList.Entries(accounts, prefixes), 1)
                    .apply(links);

            assertThat(outcome.denied()).isEqualTo(denied);
            assertThat(outcome.counts().stream()
                            .collect(toMap(entry -> entry.account() + " " + entry.prefix(), DeniedLinks::links)))
                    .isEqualTo(counts);
            assertThat(AccountFilter.fromNote(outcome.note()).apply(links).counts())
                    .isEqualTo(outcome.counts());
        }
    }

    private static DenyList.Entries account(int id) {
        return new DenyList.Entries(List.of(Integer.toString(id)), List.of());
    }

    private static boolean denies(DenyList list, long account) throws InterruptedException {
        Rows link = new Rows(LinkRows.WIDTH);
        LinkRows.add(link, -1, account, 0);
        return list.inForce(() -> {}, () -> {}).apply(link).denied().get(0);
    }

    /** The list works without an engine, which only makes its dates exact. */
    private static DenyDates datesIn(MemoryMetadata metadata) {
        return new DenyDates(
                metadata,
                () -> {
                    throw EngineException.unavailable("No engine runs");
                },
                () -> EngineSettings.of(1, Duration.ofSeconds(1), Duration.ZERO, ClockMode.MANUAL));
    }
}
