package dev.windlass.components.contraction.split;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Finish;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.stages.Variables;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** Makes partition 0 log what a repair has cost, and the reason if it was given up. */
final class RepairLog {
    static final Aggregate MOST_SPENT = Aggregate.max("most-spent");
    static final Aggregate LEAVING = Aggregate.sum("leaving-accounts");

    /** Has the bit of each {@link Repair.Obstacle} that some partition has met. */
    static final Aggregate OBSTACLES = new Aggregate("obstacles", 0, (left, right) -> left | right);

    private enum Figure {
        BEGAN_AT,
        OBSTACLES
    }

    private final LoopContext context;
    private final Repair repair;
    private final Variables<Figure> figures;
    private final Variables<Repair.Stage> supersteps;

    RepairLog(LoopContext context, Repair repair) {
        this.context = context;
        this.repair = repair;
        figures = new Variables<>(context, "logged-figures");
        supersteps = new Variables<>(context, "logged-supersteps");
    }

    void begin(Superstep step) {
        if (isKeptHere()) {
            figures.set(Figure.BEGAN_AT, step.clockMillis());
        }
    }

    void note(Repair.Obstacle obstacle) {
        figures.set(Figure.OBSTACLES, figures.get(Figure.OBSTACLES) | bitOf(obstacle));
    }

    /** Returns the reasons for giving up that any partition had reported by the previous superstep. */
    static Set<Repair.Obstacle> obstaclesIn(LoopPhase phase) {
        Set<Repair.Obstacle> met = EnumSet.allOf(Repair.Obstacle.class);
        met.removeIf(obstacle -> (phase.aggregated(OBSTACLES) & bitOf(obstacle)) == 0);
        return met;
    }

    Loop counting(Repair.Stage stage, Loop loop) {
        return new Loop() {
            @Override
            public void entry(Superstep step) {
                loop.entry(step);
                count(step, stage);
            }

            @Override
            public void step(Superstep step) {
                loop.step(step);
                count(step, stage);
            }

            @Override
            public void finish(Finish finish) {
                loop.finish(finish);
            }
        };
    }

    void end(Superstep step, String subject, long window) {
        if (!isKeptHere()) {
            return;
        }
        String obstacles = obstaclesIn(step).stream().map(RepairLog::inWords).collect(Collectors.joining(" and "));
        String stages = Arrays.stream(Repair.Stage.values())
                .filter(supersteps::is)
                .map(stage -> inWords(stage) + " " + supersteps.get(stage))
                .collect(Collectors.joining(", "));
        step.log(String.format(
                Locale.ROOT,
                "%s %s, after %d ms, in windows %d to %d. Its supersteps: %s. The busiest partition kept %d entries, and this one %d.",
                subject,
                obstacles.isEmpty() ? result(step) : "is given up for " + obstacles,
                step.clockMillis() - figures.get(Figure.BEGAN_AT),
                context.window(),
                window,
                stages,
                step.aggregated(MOST_SPENT),
                repair.entriesSpent()));
    }

    private String result(Superstep step) {
        return switch (repair.task()) {
            case WHOLE -> "has moved " + step.aggregated(LEAVING) + " accounts";
            case SEARCHING, READING, LAST -> "has ended";
        };
    }

    private void count(Superstep step, Repair.Stage stage) {
        if (isKeptHere()) {
            supersteps.add(stage, 1);
        }
        step.contribute(MOST_SPENT, repair.entriesSpent());
        step.contribute(LEAVING, repair.leaving.size());
        step.contribute(OBSTACLES, figures.get(Figure.OBSTACLES));
    }

    private boolean isKeptHere() {
        return context.partition() == 0;
    }

    @SuppressWarnings("EnumOrdinal")
    private static long bitOf(Repair.Obstacle obstacle) {
        return 1L << obstacle.ordinal();
    }

    private static String inWords(Enum<?> name) {
        return name.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
