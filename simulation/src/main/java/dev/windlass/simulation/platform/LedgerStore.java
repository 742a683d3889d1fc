package dev.windlass.simulation.platform;

import dev.windlass.simulation.world.World;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Every ledger that exists. */
public final class LedgerStore {
    private final World world;
    private final Map<Long, Ledger> ledgers = new LinkedHashMap<>();
    private final Map<Integer, Long> bytesByNode = new HashMap<>();
    private long nextId;
    private long bytesRead;

    LedgerStore(World world) {
        this.world = world;
    }

    public int count() {
        return ledgers.size();
    }

    /** Returns the size of one copy of everything. */
    public long bytes() {
        return ledgers.values().stream().mapToLong(Ledger::bytes).sum();
    }

    public long bytesOn(int node) {
        return bytesByNode.getOrDefault(node, 0L);
    }

    public long bytesRead() {
        return bytesRead;
    }

    /** Seals, under their writers, the ledgers that a node holds, as the store does before it replaces copies. */
    public void sealLedgersOn(int node) {
        heldBy(node).forEach(ledger -> ledger.seal(world.random()));
    }

    Ledger create(String owner, List<Integer> holders) {
        Ledger ledger = new Ledger(
                nextId++,
                owner,
                holders,
                (nodes, bytes) -> nodes.forEach(node -> bytesByNode.merge(node, bytes, Long::sum)));
        ledgers.put(ledger.id(), ledger);
        return ledger;
    }

    List<Long> ownedBy(String owner) {
        return ledgers.values().stream()
                .filter(ledger -> ledger.owner().equals(owner))
                .map(Ledger::id)
                .toList();
    }

    List<Ledger> heldBy(int node) {
        return ledgers.values().stream()
                .filter(ledger -> ledger.holders().contains(node))
                .toList();
    }

    Optional<Ledger> find(long id) {
        return Optional.ofNullable(ledgers.get(id));
    }

    Ledger seal(long id) throws IOException {
        Ledger ledger = get(id);
        ledger.seal(world.random());
        return ledger;
    }

    Ledger peek(long id, int entries) throws IOException {
        Ledger ledger = get(id);
        if (!ledger.isSealed() && entries > ledger.synced()) {
            throw new AssertionError("Only " + ledger.synced() + " of the " + entries + " entries are confirmed");
        }
        return ledger;
    }

    List<byte[]> read(long id, int from, int to) throws IOException {
        List<byte[]> entries = get(id).entries(from, to).stream()
                .map(entry -> entry.bytes().clone())
                .toList();
        entries.forEach(entry -> bytesRead += entry.length);
        return entries;
    }

    boolean delete(long id) {
        Ledger ledger = ledgers.remove(id);
        if (ledger != null) {
            ledger.seal(world.random());
            ledger.free();
        }
        return ledger != null;
    }

    private Ledger get(long id) throws IOException {
        Ledger ledger = ledgers.get(id);
        if (ledger == null) {
            throw new IOException("Ledger " + id + " does not exist");
        }
        return ledger;
    }
}
