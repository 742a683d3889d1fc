package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.host.Platform;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.Journal;
import dev.windlass.engine.log.OpeningLimit;
import dev.windlass.engine.log.Span;
import dev.windlass.engine.log.Storage;
import dev.windlass.simulation.Rounds;
import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.platform.SimScratch;
import dev.windlass.simulation.platform.Site;
import dev.windlass.simulation.platform.Weather;
import dev.windlass.simulation.world.NodeProcess;
import dev.windlass.simulation.world.Throttle;
import dev.windlass.simulation.world.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A journal ends up with the ledgers that it needs and no others, whatever happens between creating and listing one. */
class StrayLedgersTest {
    private static final int NODES = 5;
    private static final int ROUNDS = 4;
    private static final long SEGMENT_BYTES = 1;
    private static final long QUIET_MILLIS = 25 * 60_000;
    private static final Attachment CHECKPOINT = new Attachment.Checkpoint(0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whenTheWriterDiesOrIsReplacedAtAnyStep(boolean dies) {
        int step = 0;
        while (interruptAt(step, dies)) {
            step++;
        }
        assertThat(step).isGreaterThan(4 * ROUNDS);
    }

    @Test
    void whenCallsFailOrTakeEffectLate() {
        for (int seed = 0; seed < 20; seed++) {
            Run run = new Run(seed);
            run.world.run(() -> {
                run.site.setWeather(new Weather(0, 0, 0.15, 0.1));
                run.write(run.boot(0), 1).join();
                run.site.setWeather(Weather.CALM);
                run.assertNothingIsStrayOrLost();
            });
        }
    }

    /** The record was synced before the takeover, and the writer hears of that only after it has given the record up. */
    @Test
    void whenAConfirmationReachesAWriterThatKnowsItIsReplaced() {
        Run run = new Run(1);
        run.world.run(() -> {
            List<CompletableFuture<Span>> appends = new ArrayList<>();
            CompletableFuture<Journal> replaced = new CompletableFuture<>();
            NodeProcess successor = run.boot(1);
            run.open(run.boot(0), 1, (fibers, journal) -> {
                fibers.await(journal.append(new byte[Integer.BYTES]));
                List<Throttle> disks = IntStream.range(0, NODES)
                        .mapToObj(node -> run.site.topology().machine(node).disk())
                        .toList();
                fibers.sleep(1_000);
                disks.forEach(disk -> disk.limit(1, 1_000));
                appends.add(journal.append(new byte[2_000]));
                fibers.sleep(100);
                disks.forEach(Throttle::lift);
                fibers.await(run.write(successor, 2));
                assertThatThrownBy(() -> journal.attach(CHECKPOINT, List.of(), _ -> true))
                        .hasMessageContaining("taken over");
                assertThat(appends.getFirst()).isNotDone();
                appends.add(journal.append(new byte[Integer.BYTES]));
                replaced.complete(journal);
            });
            run.assertNothingIsStrayOrLost();

            assertThat(appends).hasSize(2).allMatch(CompletableFuture::isCompletedExceptionally);
            assertThat(replaced)
                    .isCompletedWithValueMatching(journal -> journal.trouble().contains("taken over"));
        });
    }

    /** A writer that is replaced sleeps until its successor has tidied up, and then goes on from where it was. */
    private static boolean interruptAt(int step, boolean dies) {
        Run run = new Run(step);
        CompletableFuture<Void> interrupted = new CompletableFuture<>();
        run.world.run(() -> {
            NodeProcess first = run.boot(0);
            int[] stepsSeen = {0};
            run.site.meter().set((operation, _) -> {
                if (operation != Operation.COMPUTE && stepsSeen[0]++ == step) {
                    if (dies) {
                        first.kill();
                    } else {
                        first.pause();
                    }
                    interrupted.complete(null);
                }
                return interrupted.isDone();
            });
            CompletableFuture.anyOf(run.write(first, 1), interrupted).join();
            if (interrupted.isDone()) {
                run.write(run.boot(1), 2).join();
                if (!dies) {
                    first.resume();
                }
                run.assertNothingIsStrayOrLost();
            }
        });
        return interrupted.isDone();
    }

    /** Writers of one journal, in which every record takes a ledger of its own. */
    private static final class Run {
        private final World world;
        private final Site site;
        private final List<Integer> confirmed = new ArrayList<>();
        private int nextRecord;

        Run(long seed) {
            world = Rounds.newWorld(seed);
            site = new Site(world, NODES);
            for (int node = 3; node < NODES; node++) {
                boot(node);
            }
            boot(2);
        }

        NodeProcess boot(int node) {
            return site.topology().machine(node).boot();
        }

        /** Completes when the writing is done. The writer then goes on collecting garbage, as a partition does. */
        CompletableFuture<Void> write(NodeProcess process, long epoch) {
            CompletableFuture<Void> written = new CompletableFuture<>();
            open(process, epoch, (fibers, journal) -> {
                for (int round = 0; round < ROUNDS; round++) {
                    int number = nextRecord++;
                    byte[] record =
                            ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
                    fibers.await(journal.append(record));
                    confirmed.add(number);
                    fibers.retry(() -> journal.attach(CHECKPOINT, List.of(() -> record), _ -> true), _ -> {});
                    collectGarbage(journal);
                }
                written.complete(null);
                while (true) {
                    fibers.sleep(10_000);
                    collectGarbage(journal);
                }
            });
            return written;
        }

        void assertNothingIsStrayOrLost() {
            world.sleep(QUIET_MILLIS);
            int ledgers = site.ledgers().count();
            List<Integer> records = new ArrayList<>();
            List<Object> attached = new ArrayList<>();
            CompletableFuture<Void> read = new CompletableFuture<>();
            open(site.topology().machine(2).process(), 3, (_, journal) -> {
                journal.read(Span.ALL, batch -> {
                    batch.forEach(logged ->
                            records.add(ByteBuffer.wrap(logged.bytes()).getInt()));
                    return true;
                });
                journal.readAttachment(CHECKPOINT, attached::addAll);
                read.complete(null);
            });
            assertThat(world.await(read, 60_000)).as("the journal can be read").isTrue();
            assertThat(records).containsAll(confirmed);
            assertThat(attached).hasSize(1);
            assertThat(ledgers)
                    .as("a ledger for each record, one for the next, and one for the attachment")
                    .isEqualTo(records.size() + 2);
        }

        private void open(NodeProcess process, long epoch, BiConsumer<Fibers, Journal> use) {
            Platform platform = site.platformFor(process, new SimScratch(site.meter(), process), 0);
            Fibers fibers = new Fibers(platform.scheduler(), NODES);
            Storage storage = new Storage(
                    fibers,
                    platform.metadata(),
                    platform.ledgers(),
                    platform.memory(),
                    Tuning.defaults().withSegmentBytes(SEGMENT_BYTES),
                    4 << 20);
            fibers.spawn(() -> {
                Journal journal = fibers.retry(
                        () -> Journal.open(
                                storage,
                                "journal",
                                epoch,
                                new OpeningLimit(fibers, 1),
                                false,
                                fibers.newScope(),
                                () -> {}),
                        _ -> {});
                try {
                    use.accept(fibers, journal);
                } catch (EngineException e) {
                    world.log("The writer of epoch " + epoch + " gives up: " + e.getMessage());
                }
            });
        }

        private void collectGarbage(Journal journal) {
            try {
                journal.collectGarbage();
            } catch (EngineException e) {
                world.log("Garbage stays for now: " + e.getMessage());
            }
        }
    }
}
