package dev.windlass.components.propagation;

import dev.windlass.api.Channel;
import dev.windlass.api.Combiner;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.components.common.LabelQueries;

/**
 * Adds a window's links to the neighbour lists, passes labels on until none changes, and then corrects the components'
 * sizes.
 */
final class PropagationLoop implements Loop {
    /**
     * Tells the account that is a label how many accounts its component has gained. A row has its address and that
     * number.
     */
    static final Channel SIZE_CHANGES = Channel.byAddress("size-changes", 2).combinedBy(Combiner.of(Long::sum));

    /** One row, with how many of the partition's accounts are labels, and so stand for a component. */
    static final TableSpec COMPONENT_COUNT = new TableSpec("label-count", 2);

    private static final int OLD_LABEL_ADDRESS = 1;

    private final LoopContext context;
    private final LinkPlacement placement;

    /** The slot of each account whose label has changed, with the label that it had before. */
    private final KeyedRows relabelled;

    PropagationLoop(LoopContext context, int minHubDegree) {
        this.context = context;
        this.placement = new LinkPlacement(context, minHubDegree);
        this.relabelled = context.keyedRows("relabelled", 2);
    }

    @Override
    public void prepare(Rows batch) {
        placement.prepare(batch);
    }

    @Override
    public void entry(Superstep step) {
        placement.ask(step);
    }

    @Override
    public void step(Superstep step) {
        LabelledAccounts accounts = new LabelledAccounts(step, context.partition());
        Neighbours neighbours = new Neighbours(step);
        Offers offers = new Offers(step);
        switch (step.number()) {
            case 1 -> placement.answer(step, accounts, neighbours);
            case 2 -> placement.place(step, offers);
            default -> {
                addNeighbours(step, neighbours);
                passOnForHubs(step, neighbours, offers);
                passOn(acceptOffers(step, accounts), accounts, neighbours, offers);
                updateSizes(step, accounts);
            }
        }
        offers.flush();
    }

    @Override
    public void finish(Finish finish) {
        LabelledAccounts accounts = new LabelledAccounts(finish, context.partition());
        finish.publish(LabelQueries.ACCOUNTS, accounts.count());
        finish.publish(LabelQueries.COMPONENTS, addComponents(finish, accounts.newCount()));
    }

    private static void addNeighbours(Superstep step, Neighbours neighbours) {
        for (Rows batch : step.inbox(LinkPlacement.NEIGHBOURS)) {
            for (int row = 0; row < batch.size(); row++) {
                neighbours.add(batch.get(row, 1), batch.get(row, 2));
            }
        }
    }

    private static void passOnForHubs(Superstep step, Neighbours neighbours, Offers offers) {
        for (Rows batch : step.inbox(Offers.TO_MIRRORS)) {
            for (int row = 0; row < batch.size(); row++) {
                int offer = row;
                neighbours.forEach(batch.get(row, Offers.HUB), neighbour -> offers.send(neighbour, batch, offer));
            }
        }
    }

    /** Returns the slots of the accounts whose labels changed. */
    private KeyedRows acceptOffers(Superstep step, LabelledAccounts accounts) {
        KeyedRows changed = new KeyedRows(1);
        for (Rows batch : step.inbox(Offers.TO_ACCOUNTS)) {
            for (int row = 0; row < batch.size(); row++) {
                int slot = Keys.addressIndex(batch.get(row, 0));
                long oldLabel = accounts.labelAddress(slot);
                if (accounts.accept(slot, batch, row)) {
                    changed.insert(slot);
                    int next = relabelled.size();
                    if (relabelled.insert(slot) == next) {
                        relabelled.set(next, OLD_LABEL_ADDRESS, oldLabel);
                    }
                }
            }
        }
        return changed;
    }

    private void passOn(KeyedRows changed, LabelledAccounts accounts, Neighbours neighbours, Offers offers) {
        Rows offer = new Rows(Offers.WIDTH);
        for (int index = 0; index < changed.size(); index++) {
            int slot = (int) changed.get(index, 0);
            offer.truncate(0);
            accounts.addOffer(slot, 0, offer);
            if (accounts.isHub(slot)) {
                offers.sendToMirrors(accounts.address(slot), offer, 0, context.partitions());
            } else {
                neighbours.forEach(accounts.address(slot), neighbour -> offers.send(neighbour, offer, 0));
            }
        }
    }

    /**
     * Adds the relabelled accounts to the sizes of their new components. It waits until labels are final, so that an
     * account is counted once, however often it was relabelled.
     */
    private void updateSizes(Superstep step, LabelledAccounts accounts) {
        for (Rows batch : step.inbox(SIZE_CHANGES)) {
            for (int row = 0; row < batch.size(); row++) {
                accounts.addToSize(Keys.addressIndex(batch.get(row, 0)), batch.get(row, 1));
            }
        }
        if (relabelled.size() == 0) {
            return;
        }
        if (step.aggregated(Offers.SENT) > 0) {
            step.voteToContinue();
            return;
        }
        Outbox labels = step.outbox(SIZE_CHANGES);
        int formerLabels = 0;
        for (int index = 0; index < relabelled.size(); index++) {
            int slot = (int) relabelled.get(index, 0);
            // Nothing is subtracted from the old label: once it loses one account it loses all, and its size is never
            // read again.
            labels.send(accounts.labelAddress(slot), 1);
            if (relabelled.get(index, OLD_LABEL_ADDRESS) == accounts.address(slot)) {
                formerLabels++;
            }
        }
        addComponents(step, -formerLabels);
        relabelled.clear();
    }

    /** Changes the partition's count of components, and returns the new count. */
    private static long addComponents(LoopPhase phase, int change) {
        Table count = phase.table(COMPONENT_COUNT);
        int slot = count.insert(0);
        if (change != 0) {
            count.set(slot, 1, count.get(slot, 1) + change);
        }
        return count.get(slot, 1);
    }
}
