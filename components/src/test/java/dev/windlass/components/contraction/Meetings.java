package dev.windlass.components.contraction;

import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LaterWindow;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.Expired;
import dev.windlass.components.contraction.removal.Lane;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.split.Preparation;
import dev.windlass.components.contraction.split.Rebuild;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.link.AccountId;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Counts how often one kind of work has met another in the first partition of a run, so that a random test can show that it got there. */
final class Meetings implements LoopWatcher {
    enum Kind {
        FULL_ID_GOES_WHILE_A_REBUILD_JOINS,
        RETRACTION_OVERTAKES_A_REBUILD,
        RETRACTION_OVERTAKES_A_PREPARATION,
        RETRACTION_OVERTAKES_A_SCAN,
        RANGE_TAKES_EFFECT_WHILE_LATER_NAMES_ARE_MARKED,
        SWEEP_WHILE_AN_OVERTAKEN_EXPIRY_SCANS,
        ROW_GOES_TO_AN_ID_WITH_ANOTHER_PREFIX,
        SHARED_LOOP_IS_GIVEN_UP
    }

    private final Map<Kind, Integer> counts = new EnumMap<>(Kind.class);
    private final Map<Integer, Character> prefixes = new HashMap<>();
    private final Set<Integer> full = new HashSet<>();
    private Cut applied = Cut.NONE;
    private long sweptWindow;
    private long lastOffered = -1;

    Map<Kind, Integer> counts() {
        return counts;
    }

    @Override
    public void afterStep(LoopContext context, Superstep step) {
        if (context.partition() == 0 && step.number() == 1) {
            count(Kind.SHARED_LOOP_IS_GIVEN_UP, context.window() <= lastOffered);
            boolean mayShare = step.aggregated(Course.LATER_ROWS) > 0;
            lastOffered = mayShare ? context.window() + step.aggregated(LaterWindow.SHARING) : -1;
        }
    }

    @Override
    public void afterFinish(LoopContext context, Finish finish) {
        if (context.partition() != 0) {
            return;
        }
        Cut now = Retractions.applied(finish);
        boolean overtakes = now.quick() > applied.quick() && now.slow() == applied.slow();
        long firstScanned =
                finish.sets(LinkStore.LINKS).firstFence(Lane.SLOW.number).orElse(Long.MAX_VALUE);
        long firstNamed =
                finish.sets(LinkStore.LINKS).firstFence(Lane.QUICK.number).orElse(Long.MAX_VALUE);
        count(
                Kind.RANGE_TAKES_EFFECT_WHILE_LATER_NAMES_ARE_MARKED,
                now.slow() > applied.slow() && firstNamed < context.window() * context.windowMillis());
        applied = now;
        count(Kind.RETRACTION_OVERTAKES_A_REBUILD, overtakes && Rebuild.isFollowing(finish));
        count(Kind.RETRACTION_OVERTAKES_A_PREPARATION, overtakes && Preparation.isUnderWay(finish));
        count(Kind.RETRACTION_OVERTAKES_A_SCAN, overtakes && firstScanned < now.quick());
        count(
                Kind.SWEEP_WHILE_AN_OVERTAKEN_EXPIRY_SCANS,
                Register.SWEPT_WINDOW.get(finish) > sweptWindow
                        && Expired.isPending(finish)
                        && firstScanned < now.quick());
        sweptWindow = Register.SWEPT_WINDOW.get(finish);

        TableView accounts = ForestPhase.nodes(ForestPhase.live(finish, context.window()));
        Binding binding = Binding.of(finish);
        for (int slot = 0; slot < accounts.size(); slot++) {
            boolean wasFull = binding.isFull(slot) ? !full.add(slot) : full.remove(slot);
            count(
                    Kind.FULL_ID_GOES_WHILE_A_REBUILD_JOINS,
                    wasFull && !binding.isFull(slot) && Rebuild.phase(finish) == Rebuild.Phase.JOINING);
            if (Nodes.of(accounts, slot) != KeyedRows.ABSENT) {
                char prefix = AccountId.read(accounts, slot, 0).toString().charAt(0);
                Character before = prefixes.put(slot, prefix);
                count(Kind.ROW_GOES_TO_AN_ID_WITH_ANOTHER_PREFIX, before != null && before != prefix);
            }
        }
    }

    private void count(Kind kind, boolean hasHappened) {
        if (hasHappened) {
            counts.merge(kind, 1, Integer::sum);
        }
    }
}
