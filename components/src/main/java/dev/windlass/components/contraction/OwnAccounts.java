package dev.windlass.components.contraction;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.caps.BindingRules;
import dev.windlass.components.contraction.caps.DoubtfulAccounts;
import dev.windlass.components.contraction.caps.Standing;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.Returns;

/**
 * Looks up one partition's accounts in the forest as earlier passes have left it, to turn links into edges. It is valid
 * for one superstep.
 */
final class OwnAccounts {
    private final Superstep step;
    private final int partition;
    private final Table accounts;
    private final Horizon.Earlier horizons;
    private final BindingRules rules;
    private final Binding binding;

    OwnAccounts(Superstep step, int partition, BindingRules rules) {
        this.step = step;
        this.rules = rules;
        binding = Binding.of(step);
        this.partition = partition;
        accounts = step.table(Forest.ACCOUNTS);
        horizons = new Horizon.Earlier(step);
    }

    /** Returns the slot of the id that is each row's key. A new id gets a slot, and an account that was gone comes back. */
    int[] slotsOf(Rows ids) {
        int[] slots = accounts.reuseOrInsertKeysOf(ids);
        if (accounts instanceof Nodes) {
            Returns.enter((ForestPhase) step, slots);
        }
        return slots;
    }

    /**
     * Like {@link #find}, but an id without a slot takes a vacant one if there is any. Its account counts as gone until the window
     * of its link is processed.
     */
    int findOrReuse(Rows ids, int row) {
        return accounts.reuse(ids.get(row, 0), ids.bytes(), ids.bytesOffset(row), ids.bytesLength(row));
    }

    /** Returns the slot of the id that is a row's key, or {@link KeyedRows#ABSENT}. */
    int find(Rows ids, int row) {
        return accounts.find(ids.get(row, 0), ids.bytes(), ids.bytesOffset(row), ids.bytesLength(row));
    }

    TableView table() {
        return accounts;
    }

    long address(int slot) {
        return Keys.address(partition, slot);
    }

    /** Returns the address of a new link's account, with its {@link Standing} bits added. The key of the given row is the account's id. */
    long account(int slot, Rows ids, int row) {
        long standing = Standing.of(rules, binding, ids, row, slot);
        if (Standing.isFull(standing)) {
            DoubtfulAccounts.noteLinkOfFull(step, slot);
        }
        return address(slot) | standing;
    }

    /**
     * Returns the handle at which the edge for an account's link starts: the highest node that earlier links are known to have
     * joined it to.
     */
    long end(int account, long time) {
        int slot = Nodes.of(accounts, account);
        long state = Forest.state(accounts, slot);
        if (Forest.isRoot(state)) {
            return Handle.ofRoot(address(slot), state);
        }
        return horizons.isJoinedBefore(Forest.hookIn(state), time)
                ? Handle.ofParent(Forest.parent(accounts, slot), state)
                : Handle.ofAttached(address(slot), state);
    }

    /** Returns the time after which {@link #end} gives the same handle for all of an account's links. */
    long horizon(int slot) {
        long state = Forest.state(accounts, Nodes.of(accounts, slot));
        return Forest.isRoot(state) ? Long.MIN_VALUE : horizons.joinedBy(Forest.hookIn(state));
    }
}
