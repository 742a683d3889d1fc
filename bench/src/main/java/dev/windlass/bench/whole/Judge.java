package dev.windlass.bench.whole;

import dev.windlass.bench.check.WrongAnswer;
import dev.windlass.bench.http.Lookup;
import dev.windlass.bench.http.WindowSummary;
import dev.windlass.bench.whole.Block.State;
import dev.windlass.bench.whole.Effects.Done;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Checks every answer. Thread-safe.
 *
 * <p>An answer may show a correction before the reply to that correction says from which window it counts. Such an answer is boiled down to
 * what it implies, and that is checked at the end. So memory grows with the windows, and not with the answers.
 */
final class Judge {
    static final String TAG = "fraud";

    private static final Done NOTHING = new Done(/* tagged= */ false, /* cut= */ false);
    private static final List<Done> ONLY_NOTHING = List.of(NOTHING);
    private static final List<Done> ANYTHING = List.of(
            NOTHING,
            new Done(/* tagged= */ true, /* cut= */ false),
            new Done(/* tagged= */ false, /* cut= */ true),
            new Done(/* tagged= */ true, /* cut= */ true));

    private final Schedule schedule;
    private final Graph graph;
    private final long firstWindow;
    private final String giantLabel;
    private final Map<AboutGroup, Lookup> aboutGroups = new ConcurrentHashMap<>();
    private final Map<AboutGiant, Lookup> aboutGiant = new ConcurrentHashMap<>();
    private final @Nullable GiantJudge ofGiant;
    private final LongAdder answers = new LongAdder();

    private record AboutGroup(long window, int group, List<Done> oneOf) {}

    private record AboutGiant(long window, long size, Map<String, Long> tags) {}

    Judge(Schedule schedule, long firstWindow) {
        this.schedule = schedule;
        this.graph = schedule.load().graph();
        this.firstWindow = firstWindow;
        this.giantLabel = graph.spelling().spell(Graph.GIANT_LABEL);
        Cuts cuts = schedule.cuts();
        ofGiant = cuts == null ? null : new GiantJudge(cuts, graph, firstWindow);
    }

    void hear(Lookup answer) {
        answers.increment();
        long number = graph.number(graph.spelling().parse(answer.account()));
        if (ofGiant != null && Graph.inGiant(number) >= 0) {
            ofGiant.hear((int) Graph.inGiant(number), answer);
            return;
        }
        long block = number / Block.ACCOUNTS;
        boolean glued = block >= schedule.firstGlued() && block < schedule.preloaded();
        boolean correctable = glued || block / schedule.groupBlocks() < schedule.steps();
        List<Done> possible = new ArrayList<>(ANYTHING.size());
        for (Done done : correctable ? ANYTHING : ONLY_NOTHING) {
            if (fits(answer, number, state(block, glued, done, answer.window()), done.tagged())) {
                possible.add(done);
            }
        }
        if (possible.isEmpty()) {
            throw new WrongAnswer(answer + " fits no state of account " + number);
        }
        if (correctable && possible.size() < ANYTHING.size()) {
            int group = glued ? Effects.HUB : (int) (block / schedule.groupBlocks());
            aboutGroups.putIfAbsent(new AboutGroup(answer.window(), group, possible), answer);
        }
        if (giantLabel.equals(answer.label())) {
            aboutGiant.putIfAbsent(new AboutGiant(answer.window(), answer.size(), answer.tags()), answer);
        }
    }

    /** Checks what the answers implied, once every correction has taken effect, and returns their number. */
    long conclude(Effects effects) {
        aboutGroups.forEach((claim, answer) -> {
            Done done = effects.doneTo(claim.group(), claim.window());
            if (!claim.oneOf().contains(done)) {
                throw new WrongAnswer(answer + " fits only " + claim.oneOf() + ", but its block is " + done);
            }
        });
        aboutGiant.forEach((claim, answer) -> {
            Totals totals = new Totals(schedule, effects, firstWindow, claim.window());
            AboutGiant right = new AboutGiant(claim.window(), totals.giantSize(), tags(totals.giantTagged()));
            if (!claim.equals(right)) {
                throw new WrongAnswer(answer + " should be " + right);
            }
        });
        if (ofGiant != null) {
            ofGiant.conclude(effects);
        }
        return answers.sum();
    }

    void check(WindowSummary summary, Effects effects) {
        Totals totals = new Totals(schedule, effects, firstWindow, summary.window());
        long step = summary.window() - firstWindow;
        Logins logins = schedule.load().logins();
        long links = step < schedule.steps() ? schedule.links((int) step) + logins.linksInWindow() : 0;
        long loginWindows = Math.min(step + 1, schedule.steps());
        long expiredWindows = Math.clamp(
                effects.devicesExpiredToMs(summary.window()) / schedule.load().windowMs() - firstWindow,
                0,
                loginWindows);
        long ofLogins = logins.accounts(loginWindows);
        GiantJudge.Counts more =
                ofGiant == null ? new GiantJudge.Counts(0, 0) : ofGiant.check(summary.window(), effects);
        long accounts = totals.accounts() + more.accounts() + ofLogins;
        long components =
                totals.components() + more.components() + ofLogins - logins.joins(loginWindows - expiredWindows);
        if (summary.links() != links || summary.accounts() != accounts || summary.components() != components) {
            throw new WrongAnswer("%s should have %d links, %d accounts and %d components"
                    .formatted(summary, links, accounts, components));
        }
    }

    private State state(long block, boolean glued, Done done, long window) {
        if (block >= schedule.tied(window - firstWindow)) {
            return block < schedule.born(window - firstWindow) ? State.BORN : State.UNBORN;
        }
        if (glued) {
            return done.cut() ? State.UNGLUED : State.GLUED;
        }
        return done.cut() ? State.CUT : State.TIED;
    }

    private boolean fits(Lookup answer, long number, State state, boolean tagged) {
        Pieces pieces = Pieces.of(state);
        int account = (int) (number % Block.ACCOUNTS);
        if (pieces.isInGiant(account)) {
            return giantLabel.equals(answer.label());
        }
        int[] members = pieces.members(account);
        if (answer.size() != members.length) {
            return false;
        }
        long suspects = 0;
        long least = Long.MAX_VALUE;
        for (int member : members) {
            suspects += tagged && Block.isSuspect(member) ? 1 : 0;
            least = Math.min(least, graph.id(number / Block.ACCOUNTS, member));
        }
        return answer.tags().equals(tags(suspects))
                && Objects.equals(
                        answer.label(),
                        members.length == 0 ? null : graph.spelling().spell(least));
    }

    private static Map<String, Long> tags(long count) {
        return count == 0 ? Map.of() : Map.of(TAG, count);
    }
}
