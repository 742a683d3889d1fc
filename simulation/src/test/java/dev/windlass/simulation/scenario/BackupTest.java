package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.contraction.removal.Expiry;
import dev.windlass.components.contraction.removal.Retraction;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.removal.Seen;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.read.RingReader;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.backup.Head;
import dev.windlass.engine.backup.Page;
import dev.windlass.engine.node.Node;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.simulation.cluster.Cluster;
import dev.windlass.simulation.platform.SimDisk;
import dev.windlass.simulation.workload.Components;
import dev.windlass.simulation.workload.OwnLinks;
import dev.windlass.simulation.workload.RetractedLinks;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.workload.Workload;
import dev.windlass.simulation.world.NodeProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A window is copied out of one simulated cluster and into another, while processes of both are killed. */
class BackupTest {
    private static final long ID = 7;
    private static final int ACCOUNTS = 400;
    private static final int LAST_WINDOW = 5;
    private static final int MAX_TRIES = 600;
    private static final int RETRACTIONS_PER_WINDOW = 3;

    /** A backup, with what its cluster answered and the input that it was given, by window. */
    record Backup(Workload workload, Head head, List<Map<Long, byte[]>> pages, List<String> answers, List<Rows> input) {
        Backup with(Head other) {
            return new Backup(workload, other, pages, answers, input);
        }
    }

    static IntStream seeds() {
        return IntStream.range(0, 12);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRestoredClusterAnswersAlikeAndCarriesOn(int seed) {
        Workload workload = List.of(
                        new Components(ComponentsJob.CONTRACTION, ACCOUNTS),
                        new Sums(40, 3, 2, true),
                        new Components(ComponentsJob.CONTRACTION, ACCOUNTS),
                        new Components(ComponentsJob.PROPAGATION, ACCOUNTS))
                .get(seed % 4);
        int window = seed % (LAST_WINDOW + 1);
        Backup backup = backUp(seed, workload, window);

        Scenario s = scenario(seed + 100, workload);
        s.nodes = List.of(3, 1, 7).get(seed % 3);
        s.keptWindows = 3;
        s.run(() -> {
            during(s, () -> restore(s, backup));
            restartAll(s);
            assertThat(answers(s, window)).isEqualTo(backup.answers);
            assertRefused(
                    s,
                    "Window " + (window - 1) + (window == 0 ? " is not published" : " is no longer kept"),
                    node -> workload.read(node.open(window - 1)));
            assertRefused(s, "no longer kept", node -> {
                node.readInput(window, _ -> {});
                return true;
            });
            assertThat(submit(s, "late", records(s, window)).fromTime()).isEqualTo((window + 1L) * s.windowMillis);

            Workload.Model model = workload.newModel();
            IntStream.rangeClosed(0, window).forEach(old -> apply(model, old, backup.input.get(old)));
            // Long enough for the restored window to expire, and for a checkpoint to replace the first.
            for (int next = window + 1; next < window + 12; next++) {
                apply(model, next, publish(s, next));
                s.world.sleep(500);
                if (next % 4 == 0) {
                    restartAll(s);
                }
                assertThat(results(s, next)).containsExactlyInAnyOrderElementsOf(model.facts());
            }
        });
    }

    /** The backup is slow, and later windows repeat its links, so merges replace its last times. Its input expires meanwhile. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aBackupOfTheLatestWindowHasEveryLinkWithItsLastSighting(int seed) {
        Workload workload = new OwnLinks(12, seed % 2 * 16_384);
        Workload.Model model = workload.newModel();
        Scenario original = scenario(seed, workload);
        original.keptInputWindows = 1;
        List<Backup> made = new ArrayList<>();
        original.run(() -> {
            IntStream.rangeClosed(0, LAST_WINDOW).forEach(window -> apply(model, window, publish(original, window)));
            Head head = call(original, node -> node.backups().head(LAST_WINDOW));
            List<Map<Long, byte[]>> pages = new ArrayList<>();
            for (int partition = 0; partition < original.partitions; partition++) {
                for (int later = 1; later <= 5; later++) {
                    publish(original, LAST_WINDOW + 5L * partition + later);
                    original.world.sleep(3_000);
                }
                during(original, () -> pages.add(pagesOf(original, LAST_WINDOW, pages.size())));
            }
            made.add(new Backup(workload, head, pages, List.of(), List.of()));
        });

        Scenario s = scenario(seed + 100, workload);
        s.keptWindows = 3;
        s.run(() -> {
            during(s, () -> restore(s, made.getFirst()));
            restartAll(s);
            assertThat(results(s, LAST_WINDOW)).containsExactlyInAnyOrderElementsOf(model.facts());
            for (int next = LAST_WINDOW + 1; next < LAST_WINDOW + 16; next++) {
                apply(model, next, publish(s, next));
                s.world.sleep(2_000);
            }
            loseAllCopies(s);
            assertThat(results(s, LAST_WINDOW + 15)).containsExactlyInAnyOrderElementsOf(model.facts());
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBackupGoesOnAfterTenMinutesWithoutACall(boolean restartInTurn) {
        pauseBackupForTenMinutes(restartInTurn, /* restartTogether= */ false);
    }

    @Test
    void aBackupsHoldOutlastsAStopOfAllVoters() {
        assertThatCode(() -> pauseBackupForTenMinutes(/* restartInTurn= */ false, /* restartTogether= */ true))
                .as("the backup's hold outlasts the voters' processes")
                .doesNotThrowAnyException();
    }

    private static void pauseBackupForTenMinutes(boolean restartInTurn, boolean restartTogether) {
        Scenario s = scenario(1, new OwnLinks(12, 0));
        s.keptInputWindows = 1;
        s.run(() -> {
            IntStream.rangeClosed(0, LAST_WINDOW).forEach(window -> publish(s, window));
            call(s, node -> node.backups().head(LAST_WINDOW));
            if (restartTogether) {
                restartAll(s);
            }
            for (int later = 1; later <= 60; later++) {
                if (restartInTurn && later <= s.nodes) {
                    s.crash(s.cluster.process(later - 1), 100);
                }
                publish(s, LAST_WINDOW + later);
                s.world.sleep(10_000);
            }
            for (int partition = 0; partition < s.partitions; partition++) {
                assertThat(pagesOf(s, LAST_WINDOW, partition)).isNotEmpty();
            }
        });
    }

    /** Retractions are at every stage when the backup begins. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void pendingRetractionsGoOnAfterARestore(int seed) {
        assertPendingRetractionsGoOn(seed, /* areLarge= */ false);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void restoredRetractionsThatTakeSeveralPassesAreAllInTheirOwnWindows(int seed) {
        assertPendingRetractionsGoOn(seed, /* areLarge= */ true);
    }

    private void assertPendingRetractionsGoOn(int seed, boolean areLarge) {
        int large = areLarge ? 2 : 0;
        RetractedLinks workload = new RetractedLinks(20, seed % 2 * 16_384, Map.of());
        Scenario original = scenario(seed, workload);
        List<Rows> input = new ArrayList<>();
        List<Backup> made = new ArrayList<>();
        original.run(() -> {
            for (int window = 0; window <= LAST_WINDOW + 2; window++) {
                input.add(
                        areLarge && window > LAST_WINDOW
                                ? retractMany(original, workload, window)
                                : new Rows(LinkRows.WIDTH));
                Rows some = retractSome(original, workload, window);
                input.getLast().addRange(some, 0, some.size());
                if (window <= LAST_WINDOW) {
                    Rows links = publish(original, window);
                    input.getLast().addRange(links, 0, links.size());
                } else if (window == LAST_WINDOW + 1) {
                    close(original, window);
                }
            }
            Head head = call(original, node -> node.backups().head(LAST_WINDOW));
            List<Map<Long, byte[]>> pages = new ArrayList<>();
            during(
                    original,
                    () -> IntStream.range(0, original.partitions)
                            .forEach(part -> pages.add(pagesOf(original, LAST_WINDOW, part))));
            made.add(new Backup(workload, head, pages, List.of(), input));
        });

        Scenario s = scenario(seed + 100, workload);
        s.memoryBytes = areLarge ? 1 << 20 : s.memoryBytes;
        s.run(() -> {
            during(s, () -> restore(s, made.getFirst()));
            List<Retraction> listed =
                    call(s, node -> new RetractionReader(node.open(LAST_WINDOW)).restored(s.windowMillis));
            assertThat(listed).hasSize(2 * RETRACTIONS_PER_WINDOW + large);
            List<Integer> pageSizes = call(s, node -> {
                List<Integer> sizes = new ArrayList<>();
                new RetractionReader(node.open(LAST_WINDOW))
                        .readRestored(s.windowMillis, page -> sizes.add(page.size()));
                return sizes;
            });
            assertThat(pageSizes).hasSize(areLarge ? 2 : 1);
            assertThat(pageSizes.stream().mapToInt(size -> size).sum())
                    .isEqualTo(listed.stream()
                            .mapToInt(each -> 1
                                    + each.summary().accounts()
                                    + each.summary().links())
                            .sum());
            Workload.Model model = workload.newModel();
            for (int window = 0; window < LAST_WINDOW + 12; window++) {
                Rows records = window < input.size() ? input.get(window) : new Rows(LinkRows.WIDTH);
                if (window > LAST_WINDOW + seed - 1) {
                    Rows links = publish(s, window);
                    records.addRange(links, 0, links.size());
                }
                model.apply(window, records);
                if (window > LAST_WINDOW + seed - 1) {
                    assertThat(results(s, window)).containsExactlyInAnyOrderElementsOf(model.facts());
                    s.world.sleep(2_000);
                }
            }
        });
        assertThat(workload.applied()).isEqualTo(input.size() * RETRACTIONS_PER_WINDOW + large);
    }

    /** Merges put the tombstones of window 1 into the runs that the backup of window 0 reads. */
    @Test
    void aRetractionSplitsItsRingAlthoughTheBackupHasItsTombstonesAlready() {
        RetractedLinks workload = new RetractedLinks(ACCOUNTS, 0, Map.of());
        Rows first = new Rows(LinkRows.WIDTH);
        LinkRows.add(first, -1, -2, 0);
        RetractionRows names = new RetractionRows();
        names.addPair(AccountId.of(-1), AccountId.of(-2), null);
        var retraction = Submission.ordered("cut", 0, workload.retraction(names, null), new byte[0]);
        Scenario original = scenario(1, workload);
        List<Backup> made = new ArrayList<>();
        original.run(() -> {
            submit(original, "first", first);
            call(original, node -> node.submit(retraction));
            IntStream.range(1, 20).forEach(window -> publish(original, window));
            original.world.sleep(30_000);
            var pages = IntStream.range(0, original.partitions)
                    .mapToObj(part -> pagesOf(original, 0, part))
                    .toList();
            made.add(new Backup(workload, call(original, node -> node.backups().head(0)), pages, List.of(), List.of()));
        });

        Scenario s = scenario(2, workload);
        s.run(() -> {
            restore(s, made.getFirst());
            close(s, 10);
            assertThat(results(s, 10)).contains("2 accounts in 2 components");
        });
    }

    /**
     * The backup of window 1 already holds the tombstones that the retraction and the expiry make later. Only the pair that the
     * retraction names stays.
     */
    @Test
    void anExpiryForgetsItsAccountsAlthoughTheBackupHasItsTombstonesAlready() {
        RetractedLinks workload = new RetractedLinks(
                ACCOUNTS, 0, Map.of(Expiry.AGES, "%2A=1000", Expiry.EVERY, "2000", Expiry.FORGETS, "true"));
        Rows first = new Rows(LinkRows.WIDTH);
        IntStream.rangeClosed(1, 5).forEach(pair -> LinkRows.add(first, -2L * pair, 1 - 2L * pair, 0));
        RetractionRows names = new RetractionRows();
        names.addPair(AccountId.of(-1), AccountId.of(-2), null);
        var retraction = Submission.ordered("cut", 0, workload.retraction(names, Seen.of(0, 0, null)), new byte[0]);
        Scenario original = scenario(1, workload);
        List<Backup> made = new ArrayList<>();
        original.run(() -> {
            submit(original, "first", first);
            close(original, 0);
            call(original, node -> node.submit(retraction));
            IntStream.range(2, 20).forEach(window -> publish(original, window));
            original.world.sleep(30_000);
            var pages = IntStream.range(0, original.partitions)
                    .mapToObj(part -> pagesOf(original, 1, part))
                    .toList();
            made.add(new Backup(workload, call(original, node -> node.backups().head(1)), pages, List.of(), List.of()));
        });

        Scenario s = scenario(2, workload);
        s.run(() -> {
            restore(s, made.getFirst());
            close(s, 10);
            assertThat(results(s, 10)).contains("2 accounts in 2 components");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBackupKeepsTheInputOfItsRetractionsFromExpiringAndFailsIfThatIsGone(boolean restarts) {
        RetractedLinks workload = new RetractedLinks(20, 0, Map.of());
        Scenario s = scenario(1, workload);
        s.keptInputWindows = 1;
        s.run(() -> {
            publish(s, 0);
            Rows retractions = retractSome(s, workload, 1);
            call(s, node -> node.backups().head(0));
            publish(s, 1);
            for (int window = 2; window <= 5; window++) {
                Rows noRepeat = new Rows(LinkRows.WIDTH);
                LinkRows.add(noRepeat, -1, -window, (long) window * s.windowMillis);
                submit(s, "window-" + window, noRepeat);
                close(s, window);
            }
            if (restarts) {
                restartAll(s);
            }
            s.world.sleep(30_000);
            Page last = Page.decode(new TreeMap<>(pagesOf(s, 0, 0)).lastEntry().getValue());
            assertThat((int) last.position()
                            + last.rows().archives().getFirst().added().size())
                    .isEqualTo(retractions.size());

            s.world.sleep(TimeLimits.BACKUP_HOLD_MILLIS + 30_000);
            assertRefused(
                    s, "must hold later retractions", node -> node.backups().page(0, 0, last.position()));
            assertThat(pagesOf(s, 1, 0)).isNotEmpty();
        });
    }

    /** Merges have replaced that window's last times, and the copies that did so are lost. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aBackupOfAnEarlierWindowHasEveryLastSightingForItsRetractions(int window) {
        RetractedLinks workload = new RetractedLinks(8, 0, Map.of());
        Workload.Model model = workload.newModel();
        Scenario original = scenario(window, workload);
        List<Backup> made = new ArrayList<>();
        original.run(() -> {
            IntStream.rangeClosed(0, window).forEach(early -> apply(model, early, publish(original, early)));
            for (int later = window + 1; later < 40; later++) {
                publish(original, later);
                original.world.sleep(1_000);
            }
            loseAllCopies(original);
            Rows rows = workload.retraction(new RetractionRows(), Seen.of(0, 1_000L * window, null));
            var expiry = Submission.ordered("expiry", 0, rows, new byte[0]);
            Rows logged = expiry.recordsUnder(call(original, node -> node.submit(expiry)));
            var pages = IntStream.range(0, original.partitions)
                    .mapToObj(part -> pagesOf(original, window, part))
                    .toList();
            Head head = call(original, node -> node.backups().head(window));
            made.add(new Backup(workload, head, pages, List.of(), List.of(logged)));
        });

        Scenario s = scenario(window + 100, workload);
        s.run(() -> {
            restore(s, made.getFirst());
            restartAll(s);
            assertThat(results(s, window)).containsExactlyInAnyOrderElementsOf(model.facts());
            for (int next = 40; next <= 45; next++) {
                model.apply(next, next == 40 ? made.getFirst().input.getFirst() : new Rows(LinkRows.WIDTH));
                close(s, next);
                s.world.sleep(2_000);
                assertThat(results(s, next)).containsExactlyInAnyOrderElementsOf(model.facts());
            }
        });
        assertThat(workload.applied()).isOne();
    }

    @Test
    void aBackupThatWouldLackLastSightingsIsRefused() {
        Scenario s = scenario(1, new OwnLinks(6, 0));
        s.keptInputWindows = 2;
        s.run(() -> {
            IntStream.range(0, 20).forEach(window -> publish(s, window));
            s.world.sleep(90_000);

            assertThat(pagesOf(s, 18, 0)).isNotEmpty();
            assertThatThrownBy(() -> IntStream.range(0, s.partitions).forEach(part -> pagesOf(s, 1, part)))
                    .hasMessageContaining("needs last sightings");
        });
    }

    /** After a restore, all partitions' journals end with the same record at the same place. */
    @Test
    void noPartitionOfARestoredClusterTakesTheCopyOfAnother() {
        Backup backup = backUp(1, new Components(ComponentsJob.CONTRACTION, ACCOUNTS), LAST_WINDOW);
        Scenario s = scenario(2, backup.workload);
        s.run(() -> {
            restore(s, backup);
            s.world.sleep(5_000);
            for (int node : s.cluster.nodes()) {
                s.cluster.process(node).kill();
                s.cluster.site().disk(node).harm(SimDisk.Harm.SWAPPED, 1, s.world.random());
            }
            restartAll(s);

            assertThat(answers(s, LAST_WINDOW)).isEqualTo(backup.answers);
        });
    }

    @Test
    void aRestoreThatStopsPublishesNothingAndGoesOnLater() {
        Backup backup = backUp(1, new Components(ComponentsJob.CONTRACTION, ACCOUNTS), LAST_WINDOW);
        Scenario s = scenario(2, backup.workload);
        s.run(() -> {
            assertRefused(
                    s,
                    "No restore of this backup has begun",
                    node -> node.backups().wanted(ID, 0));
            begin(s, backup);
            load(s, backup, 0);
            call(
                    s,
                    node -> node.backups()
                            .load(ID, Page.decode(backup.pages.get(1).get(Page.FIRST))));
            assertRefused(s, "does not have all its pages", node -> finish(node, backup));
            restartAll(s);

            assertThat(call(s, Node::latestWindow)).isEmpty();
            assertThat(call(s, Node::status).ready()).isFalse();
            assertThat(call(s, Node::status).blockedBy()).contains("Window 5 is being restored");
            assertThat(attempt(s, node -> node.submit(submission("k", records(s, LAST_WINDOW + 1)))))
                    .isCompletedExceptionally();
            assertRefused(s, "another backup", node -> begin(node, ID + 1, backup));
            assertThat(List.of(wanted(s, 0), wanted(s, 1))).containsExactly(Page.END, Page.FIRST);

            restore(s, backup);
            assertThat(answers(s, LAST_WINDOW)).isEqualTo(backup.answers);
            assertRefused(s, "holds windows up to 5", node -> begin(node, ID, backup));
            assertRefused(s, "restore of this backup has finished", node -> begin(node, ID, backup));

            call(s, node -> {
                node.useWallClock();
                return true;
            });
            s.await("follow the wall clock", () -> call(s, Node::latestWindow).orElseThrow() > 1_000_000);
            assertThat(results(s, call(s, Node::latestWindow).orElseThrow()))
                    .isSubsetOf(backup.answers)
                    .isNotEmpty();
        });
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void inputThatRacesWithARestoreIsEitherRefusedOrPublished(int seed) {
        Backup backup = backUp(1, new Sums(40, 3, 2, true), 0);
        Scenario s = scenario(seed, backup.workload);
        s.run(() -> {
            Rows records = records(s, 0);
            CompletableFuture<Boolean> begun = attempt(s, seed % 2 * 3L, node -> begin(node, ID, backup));
            CompletableFuture<Verdict> verdict =
                    attempt(s, seed / 2 * 2L, node -> node.submit(submission("racing", records)));
            s.world.sleep(20_000);

            assertThat(verdict.isCompletedExceptionally()).isNotEqualTo(begun.isCompletedExceptionally());
            if (begun.isCompletedExceptionally()) {
                assertRefused(s, "has accepted input", node -> begin(node, ID, backup));
                close(s, 0);
                assertThat(call(s, node -> node.summary(0, Duration.ZERO)).records())
                        .isEqualTo(records.size());
            }
        });
    }

    /** The batch reaches its owner first, which is still working on its rows when the restore asks for any input. */
    @Test
    void inputThatIsNotCountedYetWhenARestoreBeginsIsRefused() {
        Backup backup = backUp(1, new Sums(40, 3, 2, true), 0);
        Scenario s = scenario(1, backup.workload);
        s.run(() -> {
            Rows records = records(s, 0);
            s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setJobSlowdown(5_000));
            CompletableFuture<Verdict> verdict = attempt(s, 0, node -> node.submit(submission("racing", records)));
            CompletableFuture<Boolean> begun = attempt(s, 10, node -> begin(node, ID, backup));
            s.world.sleep(20_000);

            assertThat(verdict.isCompletedExceptionally()).isNotEqualTo(begun.isCompletedExceptionally());
        });
    }

    @Test
    void aBackupOfAnotherJobIsRefused() {
        Backup backup = backUp(1, new Sums(40, 3, 2, true), 0);
        Scenario s = scenario(1, new Components(ComponentsJob.CONTRACTION, ACCOUNTS));
        s.run(() -> assertRefused(s, "but this cluster has", node -> begin(node, ID, backup)));
    }

    /** Pages are tiny, so that every table takes several. */
    static Scenario scenario(long seed, Workload workload) {
        Scenario s = new Scenario(seed);
        s.workload = workload;
        s.partitions = 6;
        s.tuning = Tuning.defaults().withSegmentBytes(4_096).withPassRecordsPerNode(4);
        return s;
    }

    /** Copies a window while later ones are run. Window 3 has no input. */
    static Backup backUp(long seed, Workload workload, int window) {
        Scenario s = scenario(seed, workload);
        List<Backup> made = new ArrayList<>();
        s.run(() -> {
            List<Rows> input = new ArrayList<>();
            IntStream.rangeClosed(0, LAST_WINDOW)
                    .forEach(next -> input.add(next == 3 ? new Rows(1) : publish(s, next)));
            List<Map<Long, byte[]>> pages = new ArrayList<>();
            CompletableFuture<Void> load =
                    s.world.fork(() -> IntStream.range(1, 5).forEach(later -> publish(s, LAST_WINDOW + later)));
            during(s, () -> IntStream.range(0, s.partitions).forEach(part -> pages.add(pagesOf(s, window, part))));
            load.join();
            made.add(new Backup(
                    workload, call(s, node -> node.backups().head(window)), pages, answers(s, window), input));
        });
        return made.getFirst();
    }

    static Map<Long, byte[]> pagesOf(Scenario s, long window, int partition) {
        Map<Long, byte[]> pages = new TreeMap<>();
        for (long next = Page.FIRST; next != Page.END; ) {
            long position = next;
            Page page = call(s, node -> node.backups().page(window, partition, position));
            pages.put(position, page.encode());
            next = page.next();
            s.world.sleep(100);
        }
        return pages;
    }

    static void restore(Scenario s, Backup backup) {
        begin(s, backup);
        // Two operators at once, so that every page also arrives twice.
        List<CompletableFuture<Void>> loads = IntStream.range(0, 2 * s.partitions)
                .mapToObj(index -> s.world.fork(() -> load(s, backup, index / 2)))
                .toList();
        loads.forEach(CompletableFuture::join);
        assertThat(call(s, Node::latestWindow)).isEmpty();
        call(s, node -> finish(node, backup));
        assertThat(call(s, Node::latestWindow)).isEqualTo(OptionalLong.of(backup.head.window()));
    }

    private static void begin(Scenario s, Backup backup) {
        call(s, node -> begin(node, ID, backup));
    }

    private static boolean begin(Node node, long id, Backup backup) {
        node.backups().beginRestore(id, backup.head);
        return true;
    }

    private static boolean finish(Node node, Backup backup) {
        node.backups().finishRestore(ID, backup.head);
        return true;
    }

    private static long wanted(Scenario s, int partition) {
        return call(s, node -> node.backups().wanted(ID, partition));
    }

    static List<String> results(Scenario s, long window) {
        return call(s, node -> s.workload.read(node.open(window)));
    }

    private static void load(Scenario s, Backup backup, int partition) {
        long wanted = wanted(s, partition);
        while (wanted != Page.END) {
            byte[] page = backup.pages.get(partition).get(wanted);
            s.world.sleep(s.world.random().nextInt(300));
            wanted = call(s, node -> node.backups().load(ID, Page.decode(page)));
        }
    }

    /** Kills or pauses a process a few times while the work runs. */
    static void during(Scenario s, Runnable work) {
        CompletableFuture<Void> done = s.world.fork(work);
        for (int fault = 0;
                fault < 5 && !s.world.await(done, s.world.random().nextInt(1 << (4 + 2 * fault)));
                fault++) {
            NodeProcess process = s.cluster.process(s.cluster.anyNode());
            int downMillis = s.world.random().nextInt(10, 4_000);
            if (s.world.chance(0.7)) {
                s.crash(process, downMillis);
            } else {
                process.pause();
                s.world.after(downMillis * 1_000L, process::resume);
            }
            s.world.sleep(downMillis + 1);
        }
        done.join();
    }

    static void loseAllCopies(Scenario s) {
        s.cluster.nodes().forEach(node -> s.cluster.site().disk(node).harm(SimDisk.Harm.MISSING, 1, s.world.random()));
        restartAll(s);
    }

    static void restartAll(Scenario s) {
        s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
        s.world.sleep(200);
        s.await("restart", () -> call(s, Node::status).fullyReplicated());
    }

    /** Returns the results and the summary, and for rings also what depends on the window before and on the forest. */
    private static List<String> answers(Scenario s, long window) {
        return call(s, node -> {
            PublishedWindow published = node.open(window);
            List<String> answers = new ArrayList<>(s.workload.read(published));
            answers.add(node.summary(window, Duration.ZERO).toString());
            if (s.workload instanceof Components components
                    && components.job().reader(published) instanceof RingReader rings) {
                answers.add(rings.top(RingReader.Order.GROWTH, 20, Long.MAX_VALUE) + " "
                        + rings.top(RingReader.Order.SIZE, 20, Long.MAX_VALUE));
                rings.merges()
                        .forEachRemaining(page -> IntStream.range(0, page.sizes().length)
                                .forEach(row -> answers.add(page.accounts().get(row) + " became "
                                        + page.labels().get(row))));
                for (int account = 1; account < 12; account++) {
                    answers.add(rings.history(AccountId.of(account), 50) + " "
                            + rings.path(AccountId.of(account), AccountId.of(account + 20)));
                }
            }
            return answers;
        });
    }

    static Rows publish(Scenario s, long window) {
        Rows records = records(s, window);
        submit(s, "window-" + window, records);
        s.world.sleep(200);
        Rows stragglers = records(s, window);
        submit(s, "stragglers-" + window, stragglers);
        close(s, window);
        Rows all = new Rows(records.width());
        List.of(records, stragglers).forEach(rows -> all.addRange(rows, 0, rows.size()));
        return all;
    }

    /** Returns a retraction of many ids, of which only the last is an account that exists. */
    private static Rows retractMany(Scenario s, RetractedLinks workload, int window) {
        RetractionRows names = new RetractionRows();
        IntStream.range(1_000, 2_100).forEach(unseen -> names.addAccount(AccountId.of(unseen)));
        names.addAccount(AccountId.of(0));
        var submission = Submission.ordered("many-" + window, 0, workload.retraction(names, null), new byte[0]);
        return submission.recordsUnder(call(s, node -> node.submit(submission)));
    }

    private static Rows retractSome(Scenario s, RetractedLinks workload, int window) {
        Rows all = new Rows(LinkRows.WIDTH);
        for (int count = 0; count < RETRACTIONS_PER_WINDOW; count++) {
            var submission =
                    Submission.ordered(window + "-" + count, 0, workload.anyRetraction(s.world.random()), new byte[0]);
            Rows logged = submission.recordsUnder(call(s, node -> node.submit(submission)));
            all.addRange(logged, 0, logged.size());
        }
        return all;
    }

    private static void apply(Workload.Model model, long window, Rows records) {
        if (!records.isEmpty()) {
            model.apply(window, records);
        }
    }

    static void close(Scenario s, long window) {
        call(s, node -> {
            node.advanceWatermark((window + 1) * s.windowMillis);
            return true;
        });
        s.await("publish window " + window, () -> call(s, Node::latestWindow).orElse(-1) >= window);
    }

    private static Rows records(Scenario s, long window) {
        Rows records = new Rows(s.cluster.plan().inputWidth());
        IntStream.range(0, 25).forEach(_ -> s.workload.addRecord(records, window * s.windowMillis, s.world.random()));
        return records;
    }

    private static Verdict submit(Scenario s, String key, Rows records) {
        return call(s, node -> node.submit(submission(key, records)));
    }

    private static Submission submission(String key, Rows records) {
        return new Submission(key, 0, records, new byte[0]);
    }

    static void assertRefused(Scenario s, String cause, Function<Node, ?> request) {
        assertThat(settle(s, request).exceptionNow()).hasMessageContaining(cause);
    }

    static <T> T call(Scenario s, Function<Node, T> request) {
        return settle(s, request).join();
    }

    /** Tries random nodes until one answers, or refuses for good. */
    static <T> CompletableFuture<T> settle(Scenario s, Function<Node, T> request) {
        CompletableFuture<T> answer = attempt(s, request);
        for (int tries = 0; !answer.isDone() || isUnavailable(answer); tries++) {
            assertThat(tries).as("tries, of which the last gave %s", answer).isLessThan(MAX_TRIES);
            s.world.sleep(100);
            answer = attempt(s, request);
        }
        return answer;
    }

    private static boolean isUnavailable(CompletableFuture<?> answer) {
        return answer.isCompletedExceptionally()
                && List.of(EngineException.Reason.UNAVAILABLE, EngineException.Reason.OVERTAKEN)
                        .contains(((EngineException) answer.exceptionNow()).reason());
    }

    private static <T> CompletableFuture<T> attempt(Scenario s, Function<Node, T> request) {
        CompletableFuture<T> answer = attempt(s, 0, request);
        s.world.await(answer, 8_000);
        return answer;
    }

    /** Starts a call on a random node, which never ends if that node dies. */
    private static <T> CompletableFuture<T> attempt(Scenario s, long afterMillis, Function<Node, T> request) {
        Cluster cluster = s.cluster;
        int node = cluster.anyNode();
        Node engine = cluster.engine(node);
        NodeProcess process = cluster.process(node);
        CompletableFuture<T> answer = new CompletableFuture<>();
        s.world.after(
                afterMillis * 1_000,
                () -> process.start(() -> {
                    try {
                        answer.complete(request.apply(engine));
                    } catch (EngineException e) {
                        answer.completeExceptionally(e);
                    }
                }));
        return answer;
    }
}
