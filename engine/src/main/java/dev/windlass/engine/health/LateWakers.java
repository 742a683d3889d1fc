package dev.windlass.engine.health;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the machines that are slow to wake, as on a host that other tenants keep busy. Every barrier waits for such a
 * machine about as long as its {@link WakeUps} are late, however little work it has. Unlike the wait itself, that
 * measure does not follow a busy partition, and goes on when the machine owns nothing.
 *
 * <p>Time is counted in <em>looks</em>, each at about a second of wake-ups. A machine's score rises while it is over
 * the limit, and the faster the further over it is. So a bad machine is found within seconds and a doubtful one within
 * minutes, and one pause is never enough. To be cleared it must stay well under the limit for a time of probation.
 * See journal/decisions/cluster/setting-machines-aside.md.
 */
public final class LateWakers {
    private static final int FEWEST_MACHINES = 3;

    /** The limit is this many times a typical machine's lateness, plus the margin. */
    private static final double FACTOR = 2;

    /** A host that takes a quarter of a machine's time makes it wake about 0.9 ms late, and a quiet one 0.2 ms. */
    private static final double MARGIN_MILLIS = 0.3;

    /** A look adds at most 1 to a score, so this many bad looks are the least that it takes. */
    private static final double GUILTY_SCORE = 5;

    /** One look counts as at most this many times the limit, so that a pause does not outweigh many looks. */
    private static final double MOST_LIMITS_IN_A_LOOK = 8;

    /** For the ranking, a look counts in full up to this much, however low the limit is. */
    private static final double RANKED_MILLIS = 10;

    /** A machine looks well while its average lateness is under this share of the limit. */
    private static final double WELL_SHARE = 0.65;

    /** The weight of one look in a machine's average. */
    private static final double WEIGHT = 0.05;

    /** The weight of one look in the typical lateness and in the machines' ranking, which have to follow a sudden change. */
    private static final double RECENT_WEIGHT = 0.2;

    private static final int FIRST_PROBATION_LOOKS = 60;
    private static final int MAX_PROBATION_LOOKS = 1_920;

    /** By the first node of each machine. */
    private final Map<Integer, Case> cases = new TreeMap<>();

    private long looks;
    private double usualMillis;

    /** Counts a machine as late without evidence, because an earlier coordinator had found so. */
    public void inherit(int machine) {
        Case known = caseOf(machine);
        if (!known.isLate) {
            known.convict();
        }
    }

    /**
     * Takes in one look.
     *
     * @param latest what each machine has measured since the last look
     * @param excused the machines whose own work may be what makes them late
     * @param areAllNeeded whether the cluster is short of cores. That counts like looking well, so that machines come
     *     back on trial.
     */
    public void review(Map<Integer, WakeUps> latest, Set<Integer> excused, boolean areAllNeeded) {
        looks++;
        boolean canCompare =
                latest.keySet().stream().filter(machine -> !isLate(machine)).count() >= FEWEST_MACHINES - 1
                        && latest.size() >= FEWEST_MACHINES;
        double medianMillis = canCompare ? upperMedian(latest.values()) : usualMillis;
        usualMillis += RECENT_WEIGHT * (medianMillis - usualMillis);
        double limitMillis = MARGIN_MILLIS + FACTOR * Math.max(usualMillis, medianMillis);
        latest.forEach((machine, wakeUps) -> {
            Case known = caseOf(machine);
            double millis = Math.min(wakeUps.meanMillis(), MOST_LIMITS_IN_A_LOOK * limitMillis);
            known.averageMillis += WEIGHT * (millis - known.averageMillis);
            double ranked = Math.max(millis, Math.min(wakeUps.meanMillis(), RANKED_MILLIS));
            known.recentMillis += RECENT_WEIGHT * (ranked - known.recentMillis);
            if (known.isLate) {
                known.serveProbation(
                        areAllNeeded || known.averageMillis < WELL_SHARE * (MARGIN_MILLIS + FACTOR * usualMillis));
            } else if (canCompare && !excused.contains(machine)) {
                known.keepScore(millis / limitMillis - 1);
            }
        });
    }

    public boolean isLate(int machine) {
        Case known = cases.get(machine);
        return known != null && known.isLate;
    }

    /** Returns the machines that are slow to wake, the worst first. */
    public List<Integer> worstFirst() {
        return cases.keySet().stream()
                .filter(this::isLate)
                .sorted(Comparator.comparingDouble(this::millisOf).reversed())
                .toList();
    }

    /** Returns how late a machine has woken on average, over about the last five looks. */
    public double millisOf(int machine) {
        return caseOf(machine).recentMillis;
    }

    public double usualMillis() {
        return usualMillis;
    }

    private static double upperMedian(Collection<WakeUps> all) {
        return all.stream().mapToDouble(WakeUps::meanMillis).sorted().toArray()[all.size() / 2];
    }

    private Case caseOf(int machine) {
        return cases.computeIfAbsent(machine, _ -> new Case());
    }

    /** The evidence on one machine. */
    private final class Case {
        private final Backoff probations =
                new Backoff(() -> looks, FIRST_PROBATION_LOOKS, MAX_PROBATION_LOOKS, MAX_PROBATION_LOOKS);
        private long probationLooks;
        private long goodLooks;
        private double score;
        double averageMillis;
        double recentMillis;
        boolean isLate;

        void keepScore(double excess) {
            score = Math.max(0, score + Math.min(1, excess));
            if (score >= GUILTY_SCORE) {
                convict();
            }
        }

        void convict() {
            isLate = true;
            score = 0;
            goodLooks = 0;
            probationLooks = probations.fail();
        }

        void serveProbation(boolean looksWell) {
            goodLooks = looksWell ? goodLooks + 1 : 0;
            isLate = goodLooks < probationLooks;
        }
    }
}
