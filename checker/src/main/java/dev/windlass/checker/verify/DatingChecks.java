package dev.windlass.checker.verify;

import dev.windlass.checker.history.Call;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.History;
import dev.windlass.checker.history.Result;
import dev.windlass.checker.traffic.Links;
import dev.windlass.checker.traffic.Traffic;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Checks the window that each retraction and each change of tags was given. */
final class DatingChecks {
    private final Traffic traffic;
    private final Timeline timeline;
    private final Violations violations;
    private final List<Event.Logged> all;
    private final Map<String, Predicate<Result.Hop>> retractions;

    /** Through Kafka, a batch's answer does not say when the cluster got it. */
    private final boolean answersAreVerdicts;

    /** The retractions whose own window has a matching link that was sent before their reply. */
    private final Set<String> explained = new HashSet<>();

    private final Set<String> tooEarly = new HashSet<>();

    DatingChecks(History history, Timeline timeline, Violations violations) {
        this.traffic = history.run().traffic();
        this.timeline = timeline;
        this.violations = violations;
        this.all = history.all(Event.Logged.class);
        this.retractions = history.all(Event.Retracted.class).stream()
                .collect(Collectors.toMap(Event.Retracted::id, DatingChecks::sightingsOf));
        this.answersAreVerdicts = !history.run().clock().usesKafka();
    }

    void add(Links links, BitSet accepted, Call call) {
        long latestMs =
                accepted.stream().mapToLong(i -> links.timeMs()[i]).max().orElse(0);
        for (Event.Logged logged : all) {
            Predicate<Result.Hop> matches = retractions.get(logged.what());
            if (matches != null
                    && (call.startUs() < logged.replyUs() || !answersAreVerdicts)
                    && traffic.window(latestMs) >= logged.window()) {
                accepted.stream()
                        .filter(i -> traffic.window(links.timeMs()[i]) >= logged.window())
                        .mapToObj(
                                i -> new Result.Hop(links.src()[i], links.dst()[i], links.timeMs()[i], links.kind()[i]))
                        .filter(matches)
                        .forEach(link -> noteMatch(logged, link, call));
            }
        }
    }

    /** Comes once all batches have been added. */
    void check() {
        long lastRetraction = 0;
        for (Event.Logged logged : all) {
            if (retractions.containsKey(logged.what())) {
                checkRetraction(logged, lastRetraction);
                lastRetraction = logged.window();
            } else if (logged.window() < timeline.leastCurrent(logged.firstTryUs())
                    || logged.window() > timeline.greatestCurrent(logged.replyUs())) {
                violations.add(Promise.WINDOW_ORDER, "that was not the current window: " + logged);
            }
        }
    }

    private void noteMatch(Event.Logged logged, Result.Hop link, Call call) {
        if (traffic.window(link.timeMs()) == logged.window()) {
            explained.add(logged.what());
        } else if (answersAreVerdicts && call.endUs() < logged.firstTryUs() && tooEarly.add(logged.what())) {
            violations.add(Promise.EXACT_LINKS, logged + " leaves a link that was accepted before it: " + link);
        }
    }

    private void checkRetraction(Event.Logged logged, long windowOfLast) {
        if (logged.window() <= timeline.surelyClosed(logged.firstTryUs())) {
            violations.add(Promise.WINDOW_ORDER, "that window had closed: " + logged);
        }
        if (logged.window() > Math.max(windowOfLast, timeline.possiblyClosed(logged.replyUs()) + 1)
                && !explained.contains(logged.what())) {
            violations.add(Promise.WINDOW_ORDER, "nothing called for so late a window: " + logged);
        }
    }

    private static Predicate<Result.Hop> sightingsOf(Event.Retracted retraction) {
        Event.Seen seen = retraction.seen();
        return Retractions.namedBy(retraction).or(link -> seen != null && Retractions.isWithin(seen, link));
    }
}
