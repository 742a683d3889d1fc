package dev.windlass.cluster.metadata;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One round of the voters' answers at the {@link BootGate}, the asker's own among them, and what may be concluded from
 * it.
 *
 * @param voters how many voters there are
 * @param changed whether these voters have just taken over from others, and are not known to have written
 *     anything
 * @param afterBarrier whether the other voters had committed a write of the asker's before they were asked
 */
record Poll(int voters, boolean changed, List<Standing> answers, boolean afterBarrier) {
    static final int FEWEST_VOTERS_BEFORE_A_CHANGE = 3;

    /**
     * Tells whether an acknowledgement from before the asker's crash may yet commit a write that no answer shows. A
     * <em>barrier</em>, an empty write that the others commit, rules that out, as it comes after all such writes.
     */
    boolean needsBarrier() {
        return !afterBarrier && answers.stream().anyMatch(Standing::active);
    }

    /**
     * Returns how many answers must include a sound copy of every confirmed write: one for each voter that may have
     * missed the write, one for each disk that may have lost it, and one more.
     */
    int answersNeeded() {
        if (mayHaveJustGrownFromThree()) {
            return voters;
        }
        // Count the disks that look bad, except in a new cluster, where empty ones are normal, and after a committed
        // barrier write, in which they took no part.
        boolean countSuspects = !afterBarrier && !isOfNewCluster();
        int mayHaveLost = countSuspects ? Math.max(1, suspects()) : 1;
        return Math.min(voters, mayHaveMissed() + mayHaveLost + 1);
    }

    /** Tells whether the asker may go on without the silent voters. */
    boolean isEnough() {
        return (answers.size() >= answersNeeded() && rulesOutSeveralOldDisks()) || (mayBeExcused() && isExcused());
    }

    /**
     * Tells whether the operator could allow a start on these answers. That is so if they have every confirmed write
     * unless a disk was put back to an older copy, which only the operator can know.
     */
    boolean mayBeExcused() {
        // After a change of voters, all usual answers are needed. With fewer, the earlier voters could still have a
        // quorum.
        return answers.size() - suspects() > mayHaveMissed()
                && answers.size() >= (changed ? answersNeeded() : voters / 2 + 1);
    }

    /** Tells whether a write is gone that may have been confirmed, because every disk of a majority has lost it. */
    boolean showsLoss() {
        return suspects() > voters / 2 && reached() > newest().position();
    }

    /**
     * Tells whether most voters have no history, and more than a change of voters and one bad disk explain. Nothing then shows
     * whether the others' is the latest, or even that of the cluster which was meant to start.
     */
    boolean isMostlyEmpty() {
        int mayBeNew = Math.max(1, voters - FEWEST_VOTERS_BEFORE_A_CHANGE);
        return emptyVoters().size() > Math.max(voters / 2, changed ? mayBeNew + 1 : 0);
    }

    List<Integer> emptyVoters() {
        return answers.stream()
                .filter(answer -> answer.position() == 0)
                .map(Standing::voter)
                .sorted()
                .toList();
    }

    /** Returns the first of the answers with the highest position. */
    Standing newest() {
        return answers.stream()
                .max(Comparator.comparingLong(Standing::position))
                .orElseThrow();
    }

    long promisedEpoch() {
        return answers.stream().mapToLong(Standing::promisedEpoch).max().orElseThrow();
    }

    List<Integer> silentVoters() {
        return IntStream.range(0, voters)
                .filter(voter -> answers.stream().noneMatch(answer -> answer.voter() == voter))
                .boxed()
                .toList();
    }

    /**
     * Tells whether four voters may just have grown from three. A write of three may be on only two disks. Five voters
     * allow for that by counting their two empty disks as bad, but four do not.
     */
    private boolean mayHaveJustGrownFromThree() {
        return voters == 4 && changed && !afterBarrier && answers.stream().anyMatch(answer -> answer.position() == 0);
    }

    /**
     * Tells whether no silent voter can have anything newer, even if several disks were put back to older copies. Such
     * a disk looks like that of a voter which lagged, so counting disks cannot show that.
     */
    private boolean rulesOutSeveralOldDisks() {
        return answers.size() == voters
                || afterBarrier
                || isOfNewCluster()
                || answers.stream().filter(Standing::remembers).count() > mayHaveMissed();
    }

    private boolean isExcused() {
        return silentVoters().stream()
                .allMatch(silent ->
                        answers.stream().anyMatch(answer -> answer.excused().contains(silent)));
    }

    private boolean isOfNewCluster() {
        return newest().position() == 0 && reached() == 0;
    }

    private int mayHaveMissed() {
        return voters - (voters / 2 + 1);
    }

    private int suspects() {
        return (int) answers.stream().filter(Standing::suspect).count();
    }

    private long reached() {
        return answers.stream().mapToLong(Standing::reached).max().orElseThrow();
    }
}
