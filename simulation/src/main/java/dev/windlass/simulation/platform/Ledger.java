package dev.windlass.simulation.platform;

import dev.windlass.simulation.world.NodeProcess;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** One ledger as its copies hold it. Entries that were sent but are not synced yet may or may not survive a seal. */
final class Ledger {
    /** An entry, and the nodes that it was written to. */
    record Entry(byte[] bytes, List<Integer> holders) {}

    /** Is told of the bytes that some nodes gain or lose. */
    interface Tally {
        void add(List<Integer> nodes, long bytes);
    }

    private final long id;
    private final String owner;
    private final List<Entry> entries = new ArrayList<>();
    private final Tally tally;

    /** The processes whose word alone may seal it: they have run ever since they were given it, or have settled it since their start. */
    private final Set<NodeProcess> witnesses = new HashSet<>();

    private List<Integer> holders;
    private int synced;
    private boolean sealed;

    Ledger(long id, String owner, List<Integer> holders, Tally tally) {
        this.tally = tally;
        this.id = id;
        this.owner = owner;
        this.holders = holders;
    }

    long id() {
        return id;
    }

    String owner() {
        return owner;
    }

    /** Returns the nodes that new entries go to. */
    List<Integer> holders() {
        return holders;
    }

    void addWitness(NodeProcess process) {
        witnesses.add(process);
    }

    boolean isWitness(NodeProcess process) {
        return witnesses.contains(process);
    }

    boolean isSealed() {
        return sealed;
    }

    int size() {
        return entries.size();
    }

    int synced() {
        return synced;
    }

    List<Entry> entries(int from, int to) {
        return entries.subList(from, to);
    }

    long bytes() {
        return entries.stream().mapToLong(entry -> entry.bytes.length).sum();
    }

    void send(byte[] entry) {
        if (!sealed) {
            entries.add(new Entry(entry, holders));
            tally.add(holders, entry.length);
        }
    }

    void syncUpTo(int size) {
        synced = size;
    }

    /** Sends the entries that are not synced yet, and all later ones, to other nodes. */
    void moveTo(List<Integer> newHolders) {
        holders = newHolders;
        count(synced, -1);
        entries(synced, size()).replaceAll(entry -> new Entry(entry.bytes, newHolders));
        count(synced, 1);
    }

    void seal(RandomGenerator random) {
        if (!sealed) {
            sealed = true;
            int kept = random.nextInt(synced, size() + 1);
            count(kept, -1);
            entries(kept, size()).clear();
        }
    }

    /** Gives the room of a sealed ledger back. */
    void free() {
        count(0, -1);
    }

    private void count(int from, int sign) {
        entries(from, size()).forEach(entry -> tally.add(entry.holders, (long) sign * entry.bytes.length));
    }
}
