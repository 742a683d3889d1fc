package dev.windlass.checker.verify;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.History;
import dev.windlass.checker.traffic.Batch;
import dev.windlass.checker.traffic.Links;
import dev.windlass.checker.traffic.Traffic;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/** Checks each batch's verdicts, against each other and against its links, and enters the accepted links in a ledger. */
final class VerdictChecks {
    static final String ACCEPTED = "accepted";
    static final String DENIED = "denied";

    /** What was checked: links by verdict, and some of them by circumstance. */
    static final class Tally {
        final Map<String, Long> links = new TreeMap<>();
        long timely;
        long timelyRejected;
        long queuedInOutage;
        long repeatedVerdicts;
        long repeatedAcrossResize;
    }

    private final History history;
    private final Traffic traffic;
    private final Timeline timeline;
    private final Outages outages;
    private final WriterChecks writers;
    private final Denials denials;
    private final Violations violations;
    private final Tally tally = new Tally();

    VerdictChecks(History history, Timeline timeline, Outages outages, WriterChecks writers, Violations violations) {
        this.history = history;
        this.traffic = history.run().traffic();
        this.timeline = timeline;
        this.outages = outages;
        this.writers = writers;
        this.denials = new Denials(history);
        this.violations = violations;
    }

    Tally check(Ledger ledger, DatingChecks dating) {
        Map<Integer, Event.Answered> firstAnswers = checkOneVerdictEach();
        for (Event.Queued queued : history.all(Event.Queued.class)) {
            Batch batch = queued.batch();
            Links links = traffic.links(batch);
            Event.Answered answer = firstAnswers.get(batch.number());
            if (answer != null) {
                BitSet accepted = checkReasons(batch, links, answer);
                ledger.add(batch, links, accepted);
                dating.add(links, accepted, answer.call());
                continue;
            }
            violations.add(Promise.PROGRESS, "never got a verdict: " + batch);
            long closed = timeline.surelyClosed(batch.timeMs() * 1000);
            Arrays.stream(links.timeMs())
                    .map(traffic::window)
                    .filter(window -> window > closed)
                    .forEach(ledger::doubt);
        }
        return tally;
    }

    private Map<Integer, Event.Answered> checkOneVerdictEach() {
        var firstAnswers = new HashMap<Integer, Event.Answered>();
        List<Event.Answered> answers = history.all(Event.Answered.class).stream()
                .sorted(Comparator.comparingLong(answer -> answer.call().endUs()))
                .toList();
        var resizesUs = new TreeSet<Long>();
        history.all(Event.Resized.class).forEach(resize -> resizesUs.add(resize.atUs()));
        for (Event.Answered answer : answers) {
            Event.Answered first = firstAnswers.putIfAbsent(answer.batch(), answer);
            if (first != null) {
                tally.repeatedVerdicts++;
                Long resizeUs = resizesUs.higher(first.call().endUs());
                tally.repeatedAcrossResize +=
                        resizeUs != null && resizeUs < answer.call().startUs() ? 1 : 0;
                if (!first.verdict().equals(answer.verdict())) {
                    violations.add(Promise.ONE_VERDICT, "first " + first + ", then " + answer);
                }
            }
        }
        for (Event.KeyReused reuse : history.all(Event.KeyReused.class)) {
            if (reuse.status() != 422) {
                violations.add(Promise.ONE_VERDICT, "another body under a used key is not a 422: " + reuse);
            }
        }
        return firstAnswers;
    }

    /** The verdict was reached at some moment between the batch's making and the answer. Either end may excuse it. */
    private BitSet checkReasons(Batch batch, Links links, Event.Answered answer) {
        long madeUs = batch.timeMs() * 1000;
        long answeredUs = answer.call().endUs();
        long surelyClosed = timeline.surelyClosed(madeUs);
        long possiblyClosed = timeline.possiblyClosed(answeredUs);
        long leastHorizon = timeline.leastHorizon(madeUs);
        long greatestHorizon = timeline.greatestHorizon(answeredUs);

        IntPredicate surelyDenied = denials.surely(madeUs, answeredUs);
        IntPredicate possiblyDenied = denials.possibly(madeUs, answeredUs);
        String[] verdicts = verdictOfEachLink(batch, answer);
        var accepted = new BitSet();
        for (int i = 0; i < verdicts.length; i++) {
            long window = traffic.window(links.timeMs()[i]);
            boolean valid = links.flaw()[i] == Links.Flaw.NONE;
            boolean allowed = !namesAny(links, i, surelyDenied);
            boolean justified = switch (verdicts[i]) {
                case ACCEPTED -> valid && allowed && window > surelyClosed && window <= greatestHorizon;
                case "late" -> allowed && window <= possiblyClosed;
                case "future" -> allowed && window > leastHorizon;
                case DENIED -> valid && namesAny(links, i, possiblyDenied);
                case "invalid" -> !valid;
                default -> false;
            };
            if (!justified) {
                violations.add(
                        Promise.TRUE_REASONS,
                        "link %d (window %d, flaw %s) of %s is %s by %s; at least window %d had closed"
                                .formatted(
                                        i, window, links.flaw()[i], batch, verdicts[i], answer.call(), surelyClosed));
            }
            accepted.set(i, verdicts[i].equals(ACCEPTED));
            tally.links.merge(verdicts[i], 1L, Long::sum);
            if (valid && !verdicts[i].equals(DENIED) && Traffic.isTimely(batch, links.timeMs()[i])) {
                tally.timely++;
                tally.timelyRejected += accepted.get(i) ? 0 : 1;
            }
            if (valid && writers.areUsed()) {
                checkWritersLink(batch, i, links.timeMs()[i], verdicts[i], answer);
            } else if (valid && outages.protect(batch, links.timeMs()[i], answer.call())) {
                tally.queuedInOutage++;
                if (verdicts[i].equals("late")) {
                    violations.add(
                            Promise.OUTAGE,
                            "link %d (window %d) of %s was on time and had to wait, but is late by %s"
                                    .formatted(i, window, batch, answer.call()));
                }
            }
        }
        if (accepted.cardinality() != answer.verdict().accepted()) {
            violations.add(Promise.PROTOCOL, "the verdicts do not add up to the links of " + batch + ": " + answer);
        }
        return accepted;
    }

    private void checkWritersLink(Batch batch, int index, long timeMs, String verdict, Event.Answered answer) {
        if (!writers.protect(batch, timeMs, answer.call())) {
            return;
        }
        long window = traffic.window(timeMs);
        tally.queuedInOutage += answer.call().endUs() > traffic.dueMs(window) * 1000 ? 1 : 0;
        if (verdict.equals("late")) {
            violations.add(
                    Promise.WRITERS,
                    "link %d (window %d) of %s is not before its writer's mark, but is late by %s"
                            .formatted(index, window, batch, answer.call()));
        }
    }

    private static boolean namesAny(Links links, int i, IntPredicate accounts) {
        return accounts.test(links.src()[i]) || accounts.test(links.dst()[i]);
    }

    private String[] verdictOfEachLink(Batch batch, Event.Answered answer) {
        String[] verdicts = new String[batch.size()];
        Arrays.fill(verdicts, ACCEPTED);
        answer.verdict().rejected().forEach((reason, indexes) -> {
            for (int index : indexes) {
                if (index >= 0 && index < verdicts.length && verdicts[index].equals(ACCEPTED)) {
                    verdicts[index] = reason;
                } else {
                    violations.add(Promise.PROTOCOL, "index " + index + " is repeated or not in " + batch);
                }
            }
        });
        return verdicts;
    }
}
