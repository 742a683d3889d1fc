package dev.windlass.checker.verify;

import static dev.windlass.checker.verify.ModelCluster.BUGGY;
import static dev.windlass.checker.verify.ModelCluster.LAST;
import static dev.windlass.checker.verify.ModelCluster.callAt;
import static dev.windlass.checker.verify.ModelCluster.dueMs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.windlass.checker.history.BindingRules;
import dev.windlass.checker.history.Call;
import dev.windlass.checker.history.Digest;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.History;
import dev.windlass.checker.history.HistoryFile;
import dev.windlass.checker.history.ReadKind;
import dev.windlass.checker.history.Result;
import dev.windlass.checker.history.Run;
import dev.windlass.checker.history.Run.Clock;
import dev.windlass.checker.traffic.Batch;
import dev.windlass.checker.traffic.Listed;
import dev.windlass.checker.traffic.Traffic;
import dev.windlass.checker.verify.ModelCluster.Bug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class VerifierTest {
    private static final Limits LIMITS = new Limits(null, null, null, Duration.ofMillis(10), 0.01, 1000, 3, 0, 0);
    private static final History RIGHT = ModelCluster.history(1, Clock.WALL, Bug.NONE);

    @ParameterizedTest
    @CsvSource({"1,WALL", "2,WALL", "3,WALL", "4,MANUAL", "5,MANUAL", "6,MANUAL"})
    void passesARightHistoryReadBackFromDisk(long seed, Clock clock, @TempDir Path directory) throws IOException {
        History history = ModelCluster.history(seed, clock, Bug.NONE);
        try (var file = new HistoryFile(directory.resolve("history"), history.run())) {
            history.events().forEach(file::add);
        }

        Report report = Verifier.verify(HistoryFile.read(directory.resolve("history")), LIMITS);

        assertThat(report.violations().toString()).isEmpty();
        assertThat(Report.total(report.links())).isEqualTo(46 * 200);
        assertThat(report.windows()).isEqualTo(6);
        assertThat(report.publishLag().worstUs()).isEqualTo(16_500);
    }

    @Test
    void catchesAClusterThatIgnoresItsKindsOrItsCaps() {
        Run run = RIGHT.run();
        for (BindingRules rules : List.of(
                new BindingRules(List.of("", "card"), Map.of()), new BindingRules(List.of(), Map.of("card:", 3)))) {
            var history =
                    new History(new Run(run.traffic(), run.clock(), run.urls(), run.reads(), rules), RIGHT.events());

            assertThat(broken(history)).contains(Promise.EXACT_COMPONENTS);
        }
    }

    @Test
    void refusesANewerHistory(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("history"), "windlass-history 7\n");
        assertThatIOException().isThrownBy(() -> HistoryFile.read(file)).withMessageContaining("windlass-history 6");
    }

    @ParameterizedTest
    @EnumSource(names = {"DROPPED_LINK", "DOUBLED_LINK", "REJECTED_LINK_KEPT", "LINK_IN_THE_NEXT_WINDOW"})
    void catchesOneWrongLink(Bug bug) {
        assertThat(broken(ModelCluster.history(1, Clock.WALL, bug))).contains(Promise.EXACT_LINKS);
    }

    @ParameterizedTest
    @EnumSource(names = {"WINDOW", "LOOKUP", "LABELS", "MERGES"})
    void catchesAPartialFixpointThroughEachReadAlone(ReadKind kind) {
        History history = ModelCluster.history(1, Clock.WALL, Bug.PARTIAL_FIXPOINT);
        assertThat(broken(without(history, event -> event instanceof Event.Read read && read.kind() != kind)))
                .containsExactly(Promise.EXACT_COMPONENTS, Promise.COVERAGE);
    }

    @Test
    void catchesAWrongCountRankingOrListOfTagsAndAChangeThatGoesBack() {
        var right = (Result.Tagged) result(ReadKind.TAGS);
        var twice = List.of(new Result.TagCount(right.members().getFirst(), 2));
        for (Result wrong : List.of(
                new Result.Tagged(twice, right.limit(), right.maxSize(), right.top(), right.members()),
                new Result.Tagged(right.lookedUp(), right.limit(), right.maxSize(), List.of(), List.of()),
                new Result.Tagged(right.lookedUp(), right.limit(), 1, right.top(), right.members()),
                new Result.Tagged(right.lookedUp(), right.limit(), right.maxSize(), right.top(), List.of()))) {
            assertThat(brokenBy(ReadKind.TAGS, wrong)).containsExactly(Promise.EXACT_COMPONENTS);
        }
        assertThat(broken(with(new Event.TagChanged(false, List.of(), BUGGY)))).containsExactly(Promise.WINDOW_ORDER);
    }

    @Test
    void catchesARetractionThatChangesNothingOrComesOutOfOrder() {
        long untilMs = BUGGY * ModelCluster.WINDOW_MS;
        Event applied = new Event.RetractionRead("r", callAt(dueMs(LAST)), BUGGY);
        for (Event.Retracted ignored : List.of(
                new Event.Retracted("r", untilMs, List.of(0), List.of(), false, null),
                new Event.Retracted(
                        "r",
                        untilMs,
                        List.of(),
                        ModelCluster.accepted(1, Clock.WALL).get(BUGGY - 1),
                        true,
                        null),
                new Event.Retracted(
                        "r", untilMs, List.of(), List.of(), false, new Event.Seen(0, untilMs, "card", List.of())))) {
            History labels = without(
                    with(ignored, applied),
                    event -> event instanceof Event.Read read && read.kind() != ReadKind.LABELS);
            assertThat(broken(labels)).containsExactly(Promise.EXACT_COMPONENTS, Promise.COVERAGE);
        }

        Event empty = new Event.Retracted("r", LAST * ModelCluster.WINDOW_MS, List.of(), List.of(), false, null);
        Event stillPending = new Event.RetractionRead("r", callAt(dueMs(LAST)), null);
        assertThat(Verifier.verify(with(empty, applied, stillPending), LIMITS)
                        .violations()
                        .toString())
                .contains("out of order", "does not name window", "retractions: got 0, not 1", "has splits");
    }

    @ParameterizedTest
    @CsvSource({"0,true", "1,false", "2,true"})
    void catchesAChangeThatIsLoggedInAnotherWindowThanTheCurrentOne(long afterLastShown, boolean caught) {
        Call call = callAt(dueMs(BUGGY) + 100);
        Event logged = new Event.Logged("tags", call.startUs(), call.endUs(), BUGGY + afterLastShown);
        assertThat(broken(with(logged))).isEqualTo(caught ? Set.of(Promise.WINDOW_ORDER) : Set.of());
    }

    @ParameterizedTest
    @CsvSource({"0,true", "1,false"})
    void catchesAChangeOfTagsInAWindowThatHadEndedAndWasStillOpen(long afterFirstOpen, boolean caught) {
        Call inGrace = callAt(dueMs(BUGGY) - 500);
        Event logged = new Event.Logged("tags", inGrace.startUs(), inGrace.endUs(), BUGGY + afterFirstOpen);
        assertThat(broken(with(logged))).isEqualTo(caught ? Set.of(Promise.WINDOW_ORDER) : Set.of());
    }

    @ParameterizedTest
    @CsvSource({"-1,had closed", "0,leaves a link", "1,", "2,nothing called for"})
    void catchesARetractionThatIsDatedBeforeOrAfterItsLastLink(long afterFirstOpen, String complaint) {
        Call inGrace = callAt(dueMs(BUGGY) - 100);
        long window = BUGGY + afterFirstOpen;
        var seen = new Event.Seen(0, (BUGGY + 2) * ModelCluster.WINDOW_MS, null, List.of());
        History history = with(
                new Event.Logged("r", inGrace.startUs(), inGrace.endUs(), window),
                new Event.Retracted("r", (window + 1) * ModelCluster.WINDOW_MS, List.of(), List.of(), false, seen));

        String violations = Verifier.verify(history, LIMITS).violations().toString();

        if (complaint == null) {
            assertThat(violations).isEmpty();
        } else {
            assertThat(violations).contains(complaint);
        }
    }

    @Test
    void catchesARetractionThatIsCalledAppliedBeforeItsWindowIsPublished() {
        Event denied = new Event.Read(ReadKind.WINDOW, callAt(dueMs(BUGGY)), LAST, null, new Result.NotPublished());
        Event applied = new Event.RetractionRead("r", callAt(dueMs(BUGGY) - 100), LAST);
        assertThat(broken(with(denied))).isEmpty();
        assertThat(broken(with(applied, denied))).contains(Promise.WINDOW_ORDER);
    }

    @Test
    void expectsOnlyAnExpiryThatForgetsToLeaveNoAccountAlone() {
        long untilMs = ModelCluster.WINDOW_MS;
        for (boolean forgets : List.of(false, true)) {
            var expiry = new Event.ListedRetraction("r", untilMs, 2L, new Event.Seen(0, 1, null, List.of()), forgets);
            var retractions =
                    new Retractions(with(new Event.RetractionsListed(false, List.of(expiry))), /* restored= */ false);
            retractions.add(1, 2, 0, "");
            retractions.add(2, 3, 1, "");
            retractions.matchBefore(2);
            Set<Integer> existing = new HashSet<>();

            retractions.replay(2, (src, dst, _, _) -> existing.addAll(List.of(src, dst)), existing::add);

            assertThat(existing).isEqualTo(forgets ? Set.of(2, 3) : Set.of(1, 2, 3));
        }
    }

    @Test
    void catchesARetractionThatIsListedWithAnotherWindow() {
        Event applied = new Event.RetractionRead("r", callAt(dueMs(LAST)), BUGGY);
        Event listed =
                new Event.RetractionsListed(false, List.of(new Event.ListedRetraction("r", 0, LAST, null, false)));
        assertThat(Verifier.verify(with(applied, listed), LIMITS).violations().toString())
                .contains("had been read with window " + BUGGY);
    }

    @Test
    void catchesAReadThatMixesTwoWindows() {
        assertThat(broken(ModelCluster.history(1, Clock.WALL, Bug.MIXED_READ)))
                .containsExactly(Promise.EXACT_COMPONENTS);
    }

    @Test
    void catchesARightAnswerForAnotherWindowThanAsked() {
        var read = new Event.Read(ReadKind.LOOKUP, callAt(dueMs(LAST)), BUGGY + 1, BUGGY, result(ReadKind.LOOKUP));
        assertThat(broken(with(read))).containsExactly(Promise.ONE_WINDOW);
    }

    @Test
    void catchesAWindowDeniedAfterALaterOneWasShown() {
        var read = new Event.Read(ReadKind.WINDOW, callAt(dueMs(BUGGY + 2)), BUGGY, null, new Result.NotPublished());
        assertThat(broken(with(read))).containsExactly(Promise.WINDOW_ORDER);
    }

    @Test
    void catchesAStaleLatestButNotOneThatOverlapsThePublication() {
        long shownMs = dueMs(BUGGY + 1) + 14;
        Result older = result(ReadKind.WINDOW);
        assertThat(broken(with(new Event.Read(ReadKind.WINDOW, callAt(shownMs), null, BUGGY, older))))
                .isEmpty();
        assertThat(broken(with(new Event.Read(ReadKind.WINDOW, callAt(shownMs + 1), null, BUGGY, older))))
                .containsExactly(Promise.WINDOW_ORDER);
    }

    @Test
    void catchesASkippedEvent() {
        var event = new Event.Read(ReadKind.EVENTS, callAt(dueMs(LAST)), BUGGY - 1, BUGGY, result(ReadKind.EVENTS));
        assertThat(broken(with(event))).containsExactly(Promise.WINDOW_ORDER);
    }

    @Test
    void catchesAWindowShownEarlyOnlyIfTheClocksAreKnown() {
        History early = with(
                new Event.Read(ReadKind.WINDOW, callAt(dueMs(BUGGY) - 100), BUGGY, BUGGY, result(ReadKind.WINDOW)));
        assertThat(broken(early)).containsExactly(Promise.WINDOW_ORDER);
        assertThat(Verifier.verify(early, new Limits(null, null, null, null, 0.01, 1000, 3, 0, 0))
                        .passed())
                .isTrue();
    }

    @Test
    void catchesAChangedVerdict() {
        var again = new Event.Answered(0, callAt(dueMs(LAST)), new Event.Verdict(199, Map.of("late", List.of(0))));
        assertThat(broken(with(again))).containsExactly(Promise.ONE_VERDICT);
    }

    @Test
    void catchesAnotherBodyLetInUnderAUsedKey() {
        assertThat(broken(with(new Event.KeyReused(0, callAt(dueMs(LAST)), 200))))
                .containsExactly(Promise.ONE_VERDICT);
    }

    @ParameterizedTest
    @CsvSource({"late", "future", "invalid", "denied"})
    void catchesAFalseReason(String reason) {
        Event.Answered right = RIGHT.all(Event.Answered.class).getFirst();
        var wrong = new Event.Answered(0, right.call(), new Event.Verdict(199, Map.of(reason, List.of(0))));
        History history = without(
                with(wrong),
                event -> event instanceof Event.Answered answer && answer.batch() == 0 && !answer.equals(wrong));
        assertThat(Verifier.verify(history, LIMITS).violations().toString()).containsPattern("link 0 .* is " + reason);
    }

    @Test
    void catchesACutExport() {
        Digest whole = ((Result.Export) result(ReadKind.LABELS)).digest();
        assertThat(brokenBy(ReadKind.LABELS, new Result.Export(new Digest(whole.rows() - 1, whole.sum()))))
                .containsExactly(Promise.EXACT_COMPONENTS);
    }

    @Test
    void catchesAMissingOrRepeatedMember() {
        var right = (Result.Members) result(ReadKind.MEMBERS);
        int[] missing = Arrays.copyOf(right.members(), right.members().length - 1);
        int[] repeated = right.members().clone();
        repeated[0] = repeated[1];
        for (int[] members : List.of(missing, repeated)) {
            var page = new Result.Members(right.account(), right.label(), right.size(), members, true);
            assertThat(brokenBy(ReadKind.MEMBERS, page)).containsExactly(Promise.EXACT_COMPONENTS);
        }
    }

    @Test
    void catchesARankingWithoutItsFirst() {
        var right = (Result.Top) result(ReadKind.TOP);
        var top = new Result.Top(right.byGrowth(), 20, 14, right.components().subList(1, 20));
        assertThat(brokenBy(ReadKind.TOP, top)).containsExactly(Promise.EXACT_COMPONENTS);
    }

    @Test
    void catchesAPathThatIsInventedOrStopsShort() {
        var right = (Result.Path) result(ReadKind.PATH);
        var invented = List.of(new Result.Hop(right.from(), right.to(), 5, ""));
        assertThat(brokenBy(ReadKind.PATH, earliestPath(right.from(), right.to(), invented)))
                .containsExactly(Promise.EXACT_LINKS);
        assertThat(brokenBy(ReadKind.PATH, earliestPath(right.from(), right.to(), List.of())))
                .containsExactly(Promise.EXACT_COMPONENTS);
    }

    @Test
    void catchesAPathThatCallsAKnownEndUnseen() {
        var right = (Result.Path) result(ReadKind.PATH);

        assertThat(brokenBy(
                        ReadKind.PATH,
                        new Result.Path(right.from(), right.to(), true, right.links(), true, List.of(right.to()))))
                .containsExactly(Promise.EXACT_COMPONENTS);
    }

    @Test
    void catchesARingHistoryThatLacksAMergeOrInventsItsLink() {
        var right = (Result.RingHistory) result(ReadKind.HISTORY);
        Result.Joined merge = right.merges().getFirst();
        var invented = new Result.Hop(
                merge.link().src(), merge.link().dst(), merge.link().timeMs(), "invented");
        Function<List<Result.Joined>, Result> withMerges =
                merges -> new Result.RingHistory(right.account(), right.label(), 2, BUGGY, merges, false, true);

        assertThat(brokenBy(ReadKind.HISTORY, withMerges.apply(List.of()))).containsExactly(Promise.EXACT_COMPONENTS);
        assertThat(brokenBy(
                        ReadKind.HISTORY,
                        withMerges.apply(List.of(new Result.Joined(BUGGY, merge.label(), 1L, invented)))))
                .containsExactly(Promise.EXACT_LINKS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void catchesANullInTheHistoryOfARingThatNoRetractionHasTouched(boolean afterRetraction) {
        var right = (Result.RingHistory) result(ReadKind.HISTORY);
        Result.Joined merge = right.merges().getFirst();
        var lacking = new Result.RingHistory(
                right.account(),
                right.label(),
                right.size(),
                /* formedWindow= */ null,
                List.of(new Result.Joined(merge.window(), merge.label(), null, merge.link())),
                /* more= */ false,
                /* earliest= */ false);
        Event read = new Event.Read(ReadKind.HISTORY, callAt(dueMs(LAST)), BUGGY, BUGGY, lacking);
        Event ofNothing = new Event.Retracted("r", BUGGY * ModelCluster.WINDOW_MS, List.of(), List.of(), false, null);
        Event applied = new Event.RetractionRead("r", callAt(dueMs(LAST)), BUGGY);
        History history = afterRetraction ? with(read, ofNothing, applied) : with(read);

        assertThat(Verifier.verify(
                                without(history, event -> event instanceof Event.Read && !event.equals(read)), LIMITS)
                        .violations()
                        .toString())
                .contains("formed_window is null", "has no size");
    }

    @Test
    void catchesALinkThatIsNotTheEarliestOfItsPair() {
        List<Result.Hop> links = ModelCluster.accepted(1, Clock.WALL).get(BUGGY);
        Result.Hop later = links.stream()
                .filter(link -> links.stream()
                        .anyMatch(other -> other.src() == link.dst()
                                && other.dst() == link.src()
                                && other.timeMs() < link.timeMs()))
                .findFirst()
                .orElseThrow();

        assertThat(brokenBy(ReadKind.PATH, earliestPath(later.src(), later.dst(), List.of(later))))
                .contains(Promise.EXACT_LINKS);
    }

    @Test
    void catchesTheFirstLinkOfAPairThatEarlierLinksOfItsWindowHadJoined() {
        Map<Long, List<Result.Hop>> accepted = ModelCluster.accepted(1, Clock.WALL);
        Components before = new Components();
        Components soFar = new Components();
        LongStream.range(ModelCluster.FIRST, BUGGY)
                .mapToObj(window -> accepted.getOrDefault(window, List.of()))
                .flatMap(List::stream)
                .forEach(link -> Stream.of(before, soFar).forEach(each -> each.link(link.src(), link.dst())));
        Set<Set<Integer>> pairs = new HashSet<>();
        List<Result.Hop> onCycles = new ArrayList<>();
        accepted.get(BUGGY).stream()
                .sorted(Comparator.comparingLong(Result.Hop::timeMs))
                .filter(link -> link.src() != link.dst() && pairs.add(Set.of(link.src(), link.dst())))
                .forEachOrdered(link -> {
                    if (!soFar.link(link.src(), link.dst()) && !before.isSeen(link.src())) {
                        onCycles.add(link);
                    }
                });
        Result.Hop late = onCycles.getLast();

        assertThat(brokenBy(ReadKind.PATH, earliestPath(late.src(), late.dst(), List.of(late))))
                .containsExactly(Promise.EXACT_LINKS);
    }

    @Test
    void catchesAPathThatIsNewerThanTheWindowThatLinkedItsEnds() {
        Map<Long, List<Result.Hop>> accepted = ModelCluster.accepted(1, Clock.WALL);
        Components before = new Components();
        accepted.get(BUGGY - 1).forEach(link -> before.link(link.src(), link.dst()));
        Result.Hop shortcut = accepted.get(BUGGY).stream()
                .filter(link -> before.isSeen(link.src()) && before.label(link.src()) == before.label(link.dst()))
                .findFirst()
                .orElseThrow();

        assertThat(brokenBy(ReadKind.PATH, earliestPath(shortcut.src(), shortcut.dst(), List.of(shortcut))))
                .contains(Promise.EXACT_COMPONENTS);
    }

    @Test
    void catchesAPartThatNoWindowShowedOrThatItsLinkDoesNotLeave() {
        Map<Long, List<Result.Hop>> accepted = ModelCluster.accepted(1, Clock.WALL);
        Components truth = new Components();
        LongStream.range(ModelCluster.FIRST, BUGGY)
                .mapToObj(window -> accepted.getOrDefault(window, List.of()))
                .forEach(links -> links.forEach(link -> truth.link(link.src(), link.dst())));
        List<Result.Hop> arrivals = accepted.get(BUGGY).stream()
                .filter(link -> !truth.isSeen(link.src()) && truth.size(link.dst()) > 20)
                .sorted(Comparator.comparingLong(Result.Hop::timeMs))
                .toList();
        accepted.get(BUGGY).forEach(link -> truth.link(link.src(), link.dst()));
        Result.Hop link = arrivals.getFirst();
        int account = link.src();
        Result.Hop anothersLink = arrivals.stream()
                .filter(other -> other.src() != account && truth.label(other.src()) == truth.label(account))
                .findFirst()
                .orElseThrow();
        Function<Result.Joined, Set<Promise>> brokenWith = merge -> brokenBy(
                ReadKind.HISTORY,
                new Result.RingHistory(
                        account, truth.label(account), truth.size(account), BUGGY, List.of(merge), true, true));

        assertThat(brokenWith.apply(new Result.Joined(BUGGY, account, 1L, link)))
                .isEmpty();
        assertThat(brokenWith.apply(new Result.Joined(BUGGY, account, 2L, link)))
                .containsExactly(Promise.EXACT_COMPONENTS);
        assertThat(brokenWith.apply(new Result.Joined(BUGGY, account, 1L, anothersLink)))
                .containsExactly(Promise.EXACT_COMPONENTS);
    }

    @Test
    void catchesAMissingOrRepeatedChangeOfAWatchedRing() {
        List<Result.Change> right = ((Result.Changes) result(ReadKind.WATCH)).changes();
        var repeated = new ArrayList<>(right);
        repeated.add(right.getFirst());

        for (List<Result.Change> changes : List.of(right.subList(1, right.size()), repeated)) {
            assertThat(brokenBy(ReadKind.WATCH, new Result.Changes(changes))).containsExactly(Promise.EXACT_COMPONENTS);
        }
    }

    @Test
    void catchesAMiscountedBusiestAccount() {
        var right = (Result.Busiest) result(ReadKind.BUSIEST);
        Result.Counted first = right.accounts().getFirst();
        var wrong =
                new Result.Busiest(1, right.links(), List.of(new Result.Counted(first.account(), first.links() + 1)));

        assertThat(brokenBy(ReadKind.BUSIEST, wrong)).containsExactly(Promise.EXACT_COMPONENTS);
    }

    @Test
    void catchesALinkAcceptedWhileItsAccountIsDeniedButNotWhileTheChangeIsUnderWay() {
        long atUs = callAt(dueMs(BUGGY)).startUs();

        assertThat(broken(with(new Event.Denial(0, List.of(), Event.DenialStage.ADDED, atUs))))
                .contains(Promise.TRUE_REASONS);
        assertThat(broken(with(new Event.Denial(0, List.of(), Event.DenialStage.ADDING, atUs))))
                .containsExactly(Promise.COVERAGE);
    }

    @Test
    void catchesALinkAcceptedWhileAPrefixOfItsAccountIsDenied() {
        long atUs = callAt(dueMs(BUGGY)).startUs();
        int emptyGroup = Listed.GROUPS;

        assertThat(broken(with(new Event.Denial(emptyGroup, List.of("card:"), Event.DenialStage.ADDED, atUs))))
                .contains(Promise.TRUE_REASONS);
        assertThat(broken(with(new Event.Denial(emptyGroup, List.of("ard:"), Event.DenialStage.ADDED, atUs))))
                .containsExactly(Promise.COVERAGE);
    }

    @Test
    void readsADenialOfTheFormatBeforePrefixes(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("history");
        new HistoryFile(file, with().run()).close();
        String denial = "{\"is\":\"Denial\",\"group\":1,\"stage\":\"ADDED\",\"atUs\":5}\n";
        Files.writeString(file, Files.readString(file).replace("history 4", "history 2") + denial);

        assertThat(HistoryFile.read(file).events())
                .containsExactly(new Event.Denial(1, List.of(), Event.DenialStage.ADDED, 5));
    }

    @Test
    void catchesAWindowDroppedTooSoon() {
        assertThat(broken(with(new Event.Read(ReadKind.LINKS, callAt(dueMs(LAST)), BUGGY, null, new Result.Gone()))))
                .containsExactly(Promise.RETENTION);
    }

    @Test
    void catchesLinksMadeLateByAnOutage() {
        assertThat(broken(ModelCluster.history(1, Clock.WALL, Bug.OUTAGE))).isEmpty();
        assertThat(broken(ModelCluster.history(1, Clock.WALL, Bug.WINDOWS_CLOSE_IN_OUTAGE)))
                .contains(Promise.OUTAGE);
    }

    @Test
    void catchesLinksMadeLateWhileTheyWaitedInKafkaButNotThoseThatReachedItLate() {
        History writtenLate = ModelCluster.history(1, Clock.KAFKA, Bug.WINDOWS_CLOSE_IN_OUTAGE);
        List<Event.Queued> batches = writtenLate.all(Event.Queued.class);
        List<Event> writtenAtOnce = writtenLate.events().stream()
                .map(event -> event instanceof Event.Answered(int batch, Call call, Event.Verdict verdict)
                        ? new Event.Answered(
                                batch, new Call(0, batches.get(batch).batch().timeMs() * 1000, call.endUs()), verdict)
                        : event)
                .toList();

        assertThat(broken(writtenLate)).doesNotContain(Promise.OUTAGE);
        assertThat(broken(new History(writtenLate.run(), writtenAtOnce))).contains(Promise.OUTAGE);
    }

    /** All other batches get their verdicts at once, so there is no outage of ingest. */
    @ParameterizedTest
    @CsvSource({
        "KAFKA_WALL,-1,20000,true",
        "KAFKA_WALL,0,20000,false",
        "KAFKA_WALL,-1,300000,false",
        "WALL,-400,6000,true",
        "WALL,-400,100,true",
        "WALL,0,6000,false"
    })
    void catchesOneBatchMadeLate(Clock clock, long writtenAfterDueMs, long answeredAfterDueMs, boolean caught) {
        History history = ModelCluster.history(1, clock, Bug.NONE);
        Batch batch = history.all(Event.Queued.class).get(20).batch();
        Traffic traffic = history.run().traffic();
        long dueMs = dueMs(traffic.window(traffic.links(batch).timeMs()[0]));
        var call = new Call(0, (dueMs + writtenAfterDueMs) * 1000, (dueMs + answeredAfterDueMs) * 1000);
        var events = new ArrayList<>(history.events());
        events.removeIf(event -> event instanceof Event.Answered answer && answer.batch() == batch.number());
        events.add(new Event.Answered(batch.number(), call, new Event.Verdict(199, Map.of("late", List.of(0)))));

        assertThat(broken(new History(history.run(), events)).contains(Promise.OUTAGE))
                .isEqualTo(caught);
    }

    @Test
    void catchesARestoredClusterThatIsWrongOrLacksItsWindow() {
        Call call = callAt(dueMs(LAST));
        var right = new Event.Read(ReadKind.LABELS, call, null, BUGGY, result(ReadKind.LABELS));
        var wrong = new Event.Read(ReadKind.LABELS, call, null, BUGGY, result(ReadKind.MERGES));
        var gone = new Event.Read(ReadKind.LABELS, call, BUGGY, null, new Result.Gone());

        assertThat(broken(with(new Event.RestoredRead(BUGGY, right)))).isEmpty();
        assertThat(broken(with(new Event.RestoredRead(BUGGY + 1, right)))).containsExactly(Promise.RESTORE);
        assertThat(broken(with(new Event.RestoredRead(BUGGY, gone)))).containsExactly(Promise.RESTORE);
        assertThat(broken(with(new Event.RestoredRead(BUGGY, wrong))))
                .containsExactly(Promise.EXACT_COMPONENTS, Promise.RESTORE);
    }

    @Test
    void aResizeCountsOnlyIfTheNewNodeWasReadAndAKeyWasRepeatedAcrossIt() {
        var resize = new Event.Resized(dueMs(BUGGY) * 1000, List.of(0, 1));
        var call = new Call(1, dueMs(LAST) * 1000, dueMs(LAST) * 1000 + 1);
        var read = new Event.Read(ReadKind.WINDOW, call, BUGGY, BUGGY, result(ReadKind.WINDOW));
        var again = new Event.Answered(
                0, call, RIGHT.all(Event.Answered.class).getFirst().verdict());

        assertThat(broken(with(resize, read, again))).isEmpty();
        assertThat(broken(with(resize, read))).containsExactly(Promise.COVERAGE);
        assertThat(broken(with(resize, again))).containsExactly(Promise.COVERAGE);
    }

    @Test
    void catchesAStatusThatIsSilentAboutAnOverdueWindow() {
        assertThat(broken(with(new Event.Status(callAt(dueMs(LAST + 3)), true, LAST, "node 2 is down"))))
                .isEmpty();
        assertThat(broken(with(new Event.Status(callAt(dueMs(LAST + 3)), true, LAST, ""))))
                .containsExactly(Promise.STATUS);
    }

    @ParameterizedTest
    @CsvSource({"-1,true", "0,false", "1,true"})
    void whereKafkaMovesTheManualClockAChangeOfTagsMustGetTheFirstOpenWindow(long afterFirstOpen, boolean caught) {
        History right = ModelCluster.history(1, Clock.KAFKA, Bug.NONE);
        Call inGrace = callAt(dueMs(BUGGY) - 500);
        List<Event> events = new ArrayList<>(right.events());
        events.add(new Event.Logged("tags", inGrace.startUs(), inGrace.endUs(), BUGGY + afterFirstOpen));

        assertThat(broken(new History(right.run(), events)))
                .isEqualTo(caught ? Set.of(Promise.WINDOW_ORDER) : Set.of());
    }

    @Test
    void catchesALagOverTheLimit() {
        var limits = new Limits(Duration.ofSeconds(5), null, null, null, 0.01, 1000, 3, 0, 0);
        Report report = Verifier.verify(ModelCluster.history(1, Clock.WALL, Bug.OUTAGE), limits);
        assertThat(report.violations().broken()).containsExactly(Promise.PROGRESS);
    }

    @ParameterizedTest
    @CsvSource({"4,true", "6,false"})
    void catchesASinkThatLagsOverTheLimit(long seconds, boolean passes) {
        var limits = new Limits(null, null, Duration.ofSeconds(5), null, 0.01, 1000, 3, 0, 0);
        History history = with(new Event.SinkReached(LAST, (dueMs(LAST) + seconds * 1000) * 1000));

        assertThat(Verifier.verify(history, limits).passed()).isEqualTo(passes);
    }

    @Test
    void aBatchWithoutAVerdictFailsTheRunButIsNotCalledAWrongAnswer() {
        assertThat(broken(without(RIGHT, event -> event instanceof Event.Answered answer && answer.batch() == 20)))
                .containsExactly(Promise.PROGRESS, Promise.COVERAGE);
    }

    @Test
    void failsARunThatCheckedTooLittle() {
        assertThat(broken(without(RIGHT, event -> true))).containsExactly(Promise.COVERAGE);
        assertThat(broken(without(RIGHT, event -> event instanceof Event.Ended)))
                .containsExactly(Promise.COVERAGE);
        assertThat(broken(without(
                        RIGHT,
                        event -> event instanceof Event.Read read
                                && read.kind() == ReadKind.LINKS
                                && read.named() == BUGGY)))
                .containsExactly(Promise.COVERAGE);
    }

    @Test
    void catchesAnOwnLinkThatIsMissingRepeatedOrHasAWrongTime() {
        var right = (Result.OwnLinks) result(ReadKind.OWN_LINKS);
        Result.Sighted link = right.links().getFirst();
        Function<List<Result.Sighted>, Result> withFirst = first -> {
            List<Result.Sighted> links = new ArrayList<>(first);
            links.addAll(right.links().subList(1, right.links().size()));
            return new Result.OwnLinks(right.account(), null, links, links.size(), true);
        };
        for (List<Result.Sighted> wrong : List.<List<Result.Sighted>>of(
                List.of(),
                List.of(link, link),
                List.of(new Result.Sighted(link.neighbour(), link.kind(), link.firstMs() - 1, link.lastMs())),
                List.of(new Result.Sighted(link.neighbour(), link.kind(), link.firstMs(), link.lastMs() + 1)))) {
            assertThat(brokenBy(ReadKind.OWN_LINKS, withFirst.apply(wrong))).containsExactly(Promise.EXACT_LINKS);
        }

        Result open = withFirst.apply(List.of(new Result.Sighted(link.neighbour(), link.kind(), link.firstMs(), null)));
        assertThat(brokenBy(ReadKind.OWN_LINKS, open)).isEmpty();
        assertThat(broken(with(new Event.Read(ReadKind.OWN_LINKS, callAt(dueMs(LAST)), null, BUGGY, open))))
                .contains(Promise.EXACT_LINKS);
    }

    @Test
    void catchesAWrongSearch() {
        var right = (Result.Near) result(ReadKind.SEARCH);
        Result.Search search = right.search();
        int start = right.found().getFirst().start();
        List<Result.Nearby> all =
                Objects.requireNonNull(right.found().getFirst().accounts());
        int other = all.getLast().account();
        Result.Hop via = Objects.requireNonNull(all.getLast().via());
        Result.Hop later = new Result.Hop(start, other, via.timeMs() + 1, via.kind());
        Function<List<Result.Nearby>, Result> withLast = last -> {
            List<Result.Nearby> listed = new ArrayList<>(all.subList(0, all.size() - 1));
            listed.addAll(last);
            return new Result.Near(
                    search, List.of(new Result.Surroundings(start, listed.size(), true, List.of(1, 0), listed)));
        };
        Function<List<Integer>, Result> counted = tagged ->
                new Result.Near(search, List.of(new Result.Surroundings(start, all.size(), true, tagged, null)));

        assertThat(List.of(
                        counted.apply(List.of(1, 0)),
                        new Result.ShortestPath(search, start, other, true, List.of(via), List.of())))
                .allSatisfy(
                        result -> assertThat(brokenBy(ReadKind.SEARCH, result)).isEmpty());
        assertThat(List.of(
                        withLast.apply(List.of()),
                        withLast.apply(List.of(new Result.Nearby(other, 1, true, false, via))),
                        withLast.apply(List.of(new Result.Nearby(other, 1, false, true, via))),
                        withLast.apply(List.of(new Result.Nearby(other, 1, false, false, later))),
                        counted.apply(List.of(1, 1)),
                        new Result.ShortestPath(search, start, other, false, List.of(), List.of()),
                        new Result.ShortestPath(search, start, other, null, null, List.of()),
                        new Result.ShortestPath(search, start, other, true, List.of(later), List.of()),
                        new Result.ShortestPath(search, start, other, true, List.of(via, via, via), List.of())))
                .allSatisfy(
                        result -> assertThat(brokenBy(ReadKind.SEARCH, result)).containsExactly(Promise.EXACT_LINKS));
    }

    private static Result result(ReadKind kind) {
        return RIGHT.all(Event.Read.class).stream()
                .filter(read -> read.kind() == kind && read.named() == BUGGY)
                .findFirst()
                .orElseThrow()
                .result();
    }

    private static Set<Promise> brokenBy(ReadKind kind, Result result) {
        return broken(with(new Event.Read(kind, callAt(dueMs(LAST)), BUGGY, BUGGY, result)));
    }

    @Test
    void catchesWindowsThatDoNotWaitForAWriter() {
        long beganUs = RIGHT.all(Event.Began.class).getFirst().atUs();
        Event registered = new Event.Registered(0, beganUs, ModelCluster.FIRST + 1);
        Event farAhead = new Event.Mark(0, Long.MAX_VALUE, beganUs);
        Event stuck = new Event.Mark(0, ModelCluster.BUGGY * ModelCluster.WINDOW_MS, beganUs);

        assertThat(broken(with(registered, farAhead))).isEmpty();
        assertThat(Verifier.verify(with(registered, stuck), LIMITS).violations().toString())
                .contains("WRITERS", "is not before its writer's mark, but is late");
        Event lastStuck = new Event.Mark(0, ModelCluster.LAST * ModelCluster.WINDOW_MS, beganUs);
        assertThat(Verifier.verify(with(registered, lastStuck), LIMITS)
                        .violations()
                        .toString())
                .contains("window " + ModelCluster.LAST + " was shown before the mark");
        assertThat(broken(with(registered, farAhead, new Event.Registered(0, beganUs + 1, ModelCluster.BUGGY))))
                .containsExactly(Promise.WRITERS);
    }

    private static History with(Event... more) {
        var events = new ArrayList<>(RIGHT.events());
        events.addAll(List.of(more));
        return new History(RIGHT.run(), events);
    }

    private static History without(History history, Predicate<Event> dropped) {
        return new History(
                history.run(),
                history.events().stream().filter(dropped.negate()).toList());
    }

    private static Set<Promise> broken(History history) {
        return Verifier.verify(history, LIMITS).violations().broken();
    }

    @Test
    void aPathThatIsNotTheEarliestNeedsARetraction() {
        Result.Hop link = ModelCluster.accepted(1, Clock.WALL).get(BUGGY).getFirst();

        assertThat(brokenBy(
                        ReadKind.PATH,
                        new Result.Path(link.src(), link.dst(), true, List.of(link), /* earliest= */ false, List.of())))
                .containsExactly(Promise.EXACT_LINKS);
    }

    private static Result.Path earliestPath(int from, int to, List<Result.Hop> links) {
        return new Result.Path(from, to, /* connected= */ true, links, /* earliest= */ true, List.of());
    }
}
