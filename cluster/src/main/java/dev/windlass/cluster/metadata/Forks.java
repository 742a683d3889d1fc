package dev.windlass.cluster.metadata;

import java.util.List;

/**
 * Finds, among the voters that have answered at the {@link BootGate}, those whose histories have
 * {@linkplain Lineage forked} from each other.
 *
 * @param voters how many voters there are
 */
record Forks(int voters, List<Standing> answers) {
    /** Returns the voters whose histories have forked from that of {@code one}. */
    List<Integer> rivalsOf(Standing one) {
        return answers.stream()
                .filter(one::hasPartedFrom)
                .map(Standing::voter)
                .sorted()
                .toList();
    }

    boolean isOutvoted(Standing one) {
        return rivalsOf(one).size() > voters / 2;
    }

    /**
     * Returns the answers that count for a voter. It leaves out those that have forked from its own history, or from
     * most voters'.
     */
    Forks around(Standing own) {
        return new Forks(
                voters,
                answers.stream()
                        .filter(answer -> !own.hasPartedFrom(answer) && !isOutvoted(answer))
                        .toList());
    }

    /**
     * Returns the voters whose history has forked from another's. A voter that is empty, or older than the fork, cannot
     * choose among them.
     */
    List<Integer> divided() {
        return answers.stream()
                .filter(answer -> !rivalsOf(answer).isEmpty())
                .map(Standing::voter)
                .sorted()
                .toList();
    }
}
