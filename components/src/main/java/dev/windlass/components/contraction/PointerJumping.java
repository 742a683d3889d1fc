package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.Handle;

/**
 * Follows one partition's hooks upwards, from the accounts that they lead to (their <em>targets</em>) to the tops of
 * their trees, while those trees are still being joined.
 *
 * <p>Each account on the way is asked about once. Its owner answers with the highest account that it knows to be above,
 * so each round halves a chain of hooks. A root gives no answer until it is hooked. So once nothing is in flight, every
 * account that has not answered is a survivor.
 */
final class PointerJumping {
    /** Asks an account's owner what is above it. A row has the account's address, and the address to answer to. */
    static final Channel QUESTIONS = Channel.byAddress("jump-questions", 2);

    /** Answers a question. A row has the address that asked, and the handle of an account above the one asked about. */
    static final Channel ANSWERS = Channel.byAddress("jump-answers", 2);

    private final int partition;
    private final Ancestry targets;
    private int asked;

    PointerJumping(LoopContext context) {
        partition = context.partition();
        targets = new Ancestry(context, "jump-targets");
        asked = targets.size();
    }

    /** Starts to follow an account upwards, and returns the number to pass to {@link #top}. */
    int follow(long handle) {
        return targets.add(handle);
    }

    /**
     * Loads into the CPU's cache the rows that {@link #follow} will need for the handles in a field of the next
     * messages.
     */
    void prefetch(Lookahead ahead, Rows messages, int from, int field) {
        targets.prefetch(ahead, messages, from, field);
    }

    void reserve(int moreTargets) {
        targets.reserve(moreTargets);
    }

    /** Returns how many accounts are being followed. They are numbered from 0. */
    int targets() {
        return targets.size();
    }

    /**
     * Returns the number of the highest account that is known to be above {@code target}, or {@code target} itself if
     * none is.
     */
    int top(int target) {
        return targets.top(target);
    }

    long handle(int target) {
        return targets.handle(target);
    }

    void receive(Superstep step) {
        for (Rows answers : step.inbox(ANSWERS)) {
            for (int row = 0; row < answers.size(); row++) {
                if (row % Lookahead.ROWS == 0) {
                    prefetch(Lookahead.of(step), answers, row, 1);
                }
                targets.link(Keys.addressIndex(answers.get(row, 0)), targets.add(answers.get(row, 1)));
            }
        }
    }

    /**
     * Asks the owners of the accounts that this superstep has newly met what is above those, and tells whether it has
     * asked any.
     */
    boolean ask(Superstep step) {
        Outbox owners = step.outbox(QUESTIONS);
        boolean any = false;
        for (; asked < targets.size(); asked++) {
            long handle = targets.handle(asked);
            if (!Handle.isSurvivor(handle)) {
                owners.send(Handle.address(handle), Keys.address(partition, asked));
                any = true;
            }
        }
        return any;
    }

    /** Tells whether the top above every followed account is known to be a survivor, because the solver has said so. */
    boolean knowsAllSurvivors() {
        for (int target = 0; target < targets.size(); target++) {
            if (!Handle.isSurvivor(handle(top(target)))) {
                return false;
            }
        }
        return true;
    }
}
