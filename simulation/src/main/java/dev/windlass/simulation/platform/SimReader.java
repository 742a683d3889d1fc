package dev.windlass.simulation.platform;

import dev.windlass.engine.platform.Ledgers;
import dev.windlass.simulation.world.NodeProcess;
import dev.windlass.simulation.world.Topology.Port;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A handle that reads a ledger. */
class SimReader implements Ledgers.Reader {
    final Site site;
    final NodeProcess process;
    final Ledger ledger;
    private boolean closed;

    SimReader(Site site, NodeProcess process, Ledger ledger) {
        this.site = site;
        this.process = process;
        this.ledger = ledger;
    }

    @Override
    public long id() {
        return ledger.id();
    }

    @Override
    public int size() {
        return ledger.size();
    }

    @Override
    public CompletableFuture<List<byte[]>> read(int from, int to) {
        if (from < 0 || from > to || to > size()) {
            throw new AssertionError("Read " + from + " to " + to + " of ledger " + id() + ", which has " + size());
        }
        if (closed) {
            return CompletableFuture.failedFuture(new IOException("The handle of ledger " + id() + " is closed"));
        }
        return StoreCall.start(
                site,
                process,
                Operation.LEDGER_READ,
                () -> ledger.entries(from, to).stream().allMatch(this::canRead),
                () -> site.ledgers().read(id(), from, to));
    }

    private boolean canRead(Ledger.Entry entry) {
        return entry.holders().stream().anyMatch(node -> site.topology().answers(Port.STORAGE, process.node(), node));
    }

    @Override
    public void close() {
        closed = true;
    }
}
