package dev.windlass.components.contraction;

import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.contraction.store.Joins;

/** One partition's accounts as the earlier passes left them, for the ends of links. It is valid for one superstep. */
final class OwnAccounts {
    private final int partition;
    private final Table accounts;
    private final int firstHookOfWindow;

    OwnAccounts(Superstep step, int partition) {
        this.partition = partition;
        accounts = step.table(Forest.ACCOUNTS);
        firstHookOfWindow = Joins.firstOfWindow(step);
    }

    /** Returns the slot of the id that is each row's key. An id that is new gets one. */
    int[] slotsOf(Rows ids) {
        return accounts.insertKeysOf(ids);
    }

    long address(int slot) {
        return Keys.address(partition, slot);
    }

    /** Returns where an account's link starts: the highest handle that is known to be joined to it by earlier links. */
    long end(int slot, boolean isPastHorizon) {
        long state = Forest.state(accounts, slot);
        if (Forest.isRoot(state)) {
            return Handle.ofRoot(address(slot), state);
        }
        return isPastHorizon || Forest.hookIn(state) < firstHookOfWindow
                ? Handle.ofParent(Forest.parent(accounts, slot), state)
                : Handle.ofAttached(address(slot), state);
    }
}
