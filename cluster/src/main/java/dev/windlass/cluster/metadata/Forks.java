package dev.windlass.cluster.metadata;

import java.util.List;

/**
 * Which of the voters that have answered at the boot gate have histories that have {@linkplain Lineage parted}.
 *
 * @param voters how many voters there are
 */
record Forks(int voters, List<Standing> answers) {
    /** Returns the voters whose histories have parted from one. */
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

    /** Leaves out those that count as down for a voter: its rivals, and any that most voters have parted from. */
    Forks around(Standing own) {
        return new Forks(
                voters,
                answers.stream()
                        .filter(answer -> !own.hasPartedFrom(answer) && !isOutvoted(answer))
                        .toList());
    }

    /** Returns the voters that have a rival. A voter that is empty, or older than the fork, cannot choose among them. */
    List<Integer> divided() {
        return answers.stream()
                .filter(answer -> !rivalsOf(answer).isEmpty())
                .map(Standing::voter)
                .sorted()
                .toList();
    }
}
