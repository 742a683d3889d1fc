package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.ledgers.Entries.Entry;
import dev.windlass.cluster.ledgers.SealRule.Receipt;
import dev.windlass.cluster.ledgers.SealRule.Vote;
import dev.windlass.cluster.ledgers.Survey.Answer;
import dev.windlass.cluster.ledgers.Survey.Found;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.versioning.Versioned;

/**
 * Finds where an open ledger ends, and closes it there in the catalog. It keeps every entry that any copy shows, up to the first
 * that none does and that the {@link SealRule} lets go. BookKeeper's own recovery would stop at the first two denials.
 */
final class Sealer {
    /** How many entries are fetched or copied at once, which bounds the memory of one seal. */
    private static final int ENTRIES_IN_FLIGHT = 4;

    private final Peers peers;
    private final Catalog catalog;
    private final BookieClient bookies;
    private final Store store;
    private final Votes votes;

    interface Store {
        CompletableFuture<Void> on(int node, long ledgerId, Entry entry, long lastConfirmed);
    }

    /**
     * No copy of a ledger has even its header. Either its writer never got that far, or the entries are on disks that are away, so
     * the ledger is not closed.
     */
    static final class NothingStored extends IOException {
        NothingStored(long ledgerId, List<Integer> nodes) {
            super("Nodes %s have nothing of ledger %d. Put back the disks that they had when it was written"
                    .formatted(nodes, ledgerId));
        }
    }

    /** The ledger's entries from {@code first} on, which have too few healthy copies. {@code sound} lists the nodes with those. */
    private record WeakEnd(long first, List<Integer> sound) {}

    /** Entries on their way to further nodes. */
    private static final class Copying {
        private final Deque<CompletableFuture<Void>> inFlight = new ArrayDeque<>();

        void add(CompletableFuture<Void> stored) throws IOException, InterruptedException {
            inFlight.add(stored);
            if (inFlight.size() > ENTRIES_IN_FLIGHT) {
                Futures.awaitTransfer(inFlight.remove());
            }
        }

        void awaitAll() throws IOException, InterruptedException {
            while (!inFlight.isEmpty()) {
                Futures.awaitTransfer(inFlight.remove());
            }
        }
    }

    Sealer(Peers peers, Catalog catalog, BookieClient bookies, Store store) {
        this.peers = peers;
        this.catalog = catalog;
        this.bookies = bookies;
        this.store = store;
        this.votes = new Votes(peers);
    }

    /** Returns the ledger's record once that is closed, by this call or by another. */
    Versioned<LedgerMetadata> seal(Versioned<LedgerMetadata> lastSeen) throws IOException, InterruptedException {
        Versioned<LedgerMetadata> record = lastSeen;
        while (!record.getValue().isClosed()) {
            LedgerMetadata ledger = record.getValue();
            // First mark the ledger as in recovery, which keeps its writer from moving to other bookies. Then close it.
            LedgerMetadata next = ledger.getState() == LedgerMetadata.State.OPEN
                    ? LedgerMetadataBuilder.from(ledger).withInRecoveryState().build()
                    : closed(ledger);
            try {
                record = Futures.await(catalog.update(next, record.getVersion(), Set.of()));
            } catch (IOException e) {
                if (!Futures.isOvertaken(e)) {
                    throw e;
                }
                record = Futures.await(catalog.read(ledger.getLedgerId()));
            }
        }
        return record;
    }

    private LedgerMetadata closed(LedgerMetadata ledger) throws IOException, InterruptedException {
        long ledgerId = ledger.getLedgerId();
        List<Integer> nodes = LedgerRecords.lastNodes(ledger);
        Optional<Found> tip = anyLastEntry(ledgerId, nodes);
        long confirmed = Math.max(
                ledger.getAllEnsembles().lastKey() - 1,
                tip.map(Found::lastConfirmed).orElse(-1L));
        long likelyEnd = tip.map(found -> found.entry().id() + 1).orElse(0L);
        long bytes = tip.map(found -> found.entry().ledgerBytes()).orElse(Long.MAX_VALUE);
        long end = confirmed + 1;
        // Find out whether other nodes could replace two silent copies. If not, nothing can be written without those
        // anyway, so waiting for them costs nothing.
        boolean hasSpares = peers.hasTwoSparesBeside(nodes);
        Optional<WeakEnd> weakEnd = Optional.empty();
        Deque<Survey> surveys = new ArrayDeque<>();
        Copying copying = new Copying();
        while (true) {
            while (surveys.isEmpty() || (surveys.size() < ENTRIES_IN_FLIGHT && end + surveys.size() <= likelyEnd)) {
                surveys.add(Survey.begin(bookies, nodes, ledgerId, end + surveys.size()));
            }
            Survey survey = surveys.remove();
            Optional<Found> found = decide(ledger, survey, tip.isEmpty() && end > 0, hasSpares, weakEnd.isPresent());
            if (found.isEmpty()) {
                break;
            }
            // Readers will rely on this entry as if it had been confirmed, so make sure that it has enough copies.
            Map<Integer, Answer> answers = survey.answers();
            if (weakEnd.isEmpty() && needsOtherNodes(answers, hasSpares)) {
                weakEnd = Optional.of(new WeakEnd(end, sound(answers)));
            }
            if (weakEnd.isEmpty()) {
                copying.add(storeOnDeniers(answers, ledgerId, found.get().entry(), confirmed));
            }
            bytes = found.get().entry().ledgerBytes();
            end++;
        }
        copying.awaitAll();
        if (end == 0) {
            throw new NothingStored(ledgerId, nodes);
        }
        // The ledger's length is only used to find a file that is too short, so where it is not known it is overstated.
        return LedgerMetadataBuilder.from(weakEnd.isPresent() ? withEndCopied(ledger, weakEnd.get(), end) : ledger)
                .withClosedState()
                .withLastEntryId(end - 1)
                .withLength(bytes)
                .build();
    }

    /**
     * Tells whether an entry could be out of reach if only the copies that have answered had it. Where two answer and the third is
     * silent but not known to be down, it may be those two that are cut off, together with this node.
     */
    private boolean needsOtherNodes(Map<Integer, Answer> answers, boolean hasSpares) {
        List<Integer> sound = sound(answers);
        if (sound.size() == 1) {
            return hasSpares;
        }
        boolean mayBeCutOff = answering(answers, Answer.PENDING, Answer.UNREACHABLE).stream()
                .anyMatch(node -> !peers.isAvoided(node));
        return sound.size() < answers.size()
                && (peers.areInOneLosableZone(sound) || (mayBeCutOff && peers.areLosable(sound)));
    }

    /** Copies the ledger's last entries to other nodes, in place of the nodes that do not answer and may never have got them. */
    private LedgerMetadata withEndCopied(LedgerMetadata ledger, WeakEnd weakEnd, long end)
            throws IOException, InterruptedException {
        long ledgerId = ledger.getLedgerId();
        List<Integer> nodes = LedgerRecords.lastNodes(ledger);
        long first = weakEnd.first();
        List<Integer> takers = peers.complete(weakEnd.sound(), nodes)
                .orElseThrow(() -> new IOException("No node can take the last entries of ledger " + ledgerId));
        Copying copying = new Copying();
        for (long entryId = first; entryId < end; entryId++) {
            Survey survey = fetch(ledgerId, nodes, entryId);
            Found found = survey.found().orElseThrow();
            for (int node : takers) {
                if (survey.answers().get(node) != Answer.HOLDS) {
                    copying.add(store.on(node, ledgerId, found.entry(), found.lastConfirmed())
                            .whenComplete((_, failure) -> {
                                if (failure != null) {
                                    peers.failed(node);
                                }
                            }));
                }
            }
        }
        copying.awaitAll();
        return LedgerRecords.withEndMoved(ledger, first, takers);
    }

    /** Returns as soon as any copy has shown the entry. */
    private Survey fetch(long ledgerId, List<Integer> nodes, long entryId) throws IOException, InterruptedException {
        Survey survey = Survey.begin(bookies, nodes, ledgerId, entryId);
        for (Map<Integer, Answer> answers = survey.answers(); holders(answers).isEmpty(); answers = survey.answers()) {
            if (!answers.containsValue(Answer.PENDING)) {
                throw new IOException(whyUndecided(ledgerId, answers));
            }
            survey.awaitNews();
        }
        return survey;
    }

    /**
     * Returns any copy's last entry, which shows a point up to which all entries are confirmed. Without one, sealing has to ask
     * about the whole last fragment.
     */
    private Optional<Found> anyLastEntry(long ledgerId, List<Integer> nodes) throws InterruptedException {
        Survey survey = Survey.begin(bookies, nodes, ledgerId, BookieProtocol.LAST_ADD_CONFIRMED);
        while (survey.found().isEmpty() && needsTip(survey.answers())) {
            survey.awaitNews();
        }
        return survey.found();
    }

    /** Tells whether to keep waiting for a last entry. If a healthy copy has none, there is little to ask about anyway. */
    private static boolean needsTip(Map<Integer, Answer> answers) {
        return answers.containsValue(Answer.PENDING) && !answers.containsValue(Answer.DENIES);
    }

    /**
     * Returns an entry that is to be kept, or nothing if the ledger ends before it.
     *
     * @param blank whether the ledger has entries, and yet no copy has shown its last one
     * @param hasSpares whether other nodes can take the place of two copies, so that one that answers may be enough
     * @param isCopied whether the entry will be copied to other nodes anyway, so that it does not matter who else has it
     */
    private Optional<Found> decide(
            LedgerMetadata ledger, Survey survey, boolean blank, boolean hasSpares, boolean isCopied)
            throws IOException, InterruptedException {
        long ledgerId = ledger.getLedgerId();
        ReceiptInquiry inquiry = null;
        while (true) {
            Map<Integer, Answer> answers = survey.answers();
            List<Vote> cast = answers.entrySet().stream()
                    .flatMap(copy -> votes.of(copy.getKey(), ledgerId, copy.getValue(), survey.age()).stream())
                    // Keep waiting for a silent copy if the others have nothing of the ledger. Their real disks may
                    // have been away while empty ones took their place.
                    .map(vote -> blank && vote == Vote.LONG_SILENT ? Vote.SILENT : vote)
                    .toList();
            boolean allIn = !answers.containsValue(Answer.PENDING);
            if (answers.containsValue(Answer.HOLDS)) {
                boolean hasHeardEnough = needsOtherNodes(answers, hasSpares)
                        ? !cast.contains(Vote.AWAITED)
                        : sound(answers).size() > 1;
                if (allIn || isCopied || hasHeardEnough) {
                    return survey.found();
                }
            } else if (!deniers(answers).isEmpty()) {
                if (inquiry == null) {
                    inquiry = new ReceiptInquiry(
                            catalog, bookies, votes, BookKeeperLedgers.directoryOf(peers.config()), ledger, survey);
                }
                Map<Integer, Answer> ofNotary = inquiry.answer();
                Receipt receipt = inquiry.conclude(ofNotary);
                if (SealRule.mayEnd(cast, receipt, hasSpares)) {
                    List<Integer> witnesses = answering(answers, Answer.DENIES);
                    if (!witnesses.isEmpty() && deniers(answers).size() < answers.size()) {
                        requireCurrentMemory(witnesses.getFirst(), ledgerId);
                    }
                    return Optional.empty();
                }
                if (allIn && !ofNotary.containsValue(Answer.PENDING)) {
                    throw new IOException(
                            receipt == Receipt.EXISTS
                                    ? whyLost(ledgerId, answers, inquiry.operatorsWord())
                                    : whyUndecided(ledgerId, withSilentNotary(answers, ofNotary, receipt)));
                }
            } else if (allIn) {
                throw new IOException(whyUndecided(ledgerId, answers));
            }
            survey.awaitNews();
        }
    }

    /**
     * Throws unless a node can vouch for a ledger's end. A process that was put back from a snapshot believes that it can, until it
     * is told its store's latest generation.
     */
    private void requireCurrentMemory(int witness, long ledgerId) throws IOException, InterruptedException {
        long generation = Futures.await(catalog.glanceAtGenerationOf(witness));
        Survey survey = Survey.begin(bookies, List.of(witness), ledgerId, Entries.GENERATION_ZERO_ID + generation);
        Map<Integer, Answer> answers = survey.awaitAll();
        if (!answers.containsValue(Answer.DENIES)) {
            throw new IOException("Ledger %d cannot be sealed yet, since node %d no longer vouches for its end"
                    .formatted(ledgerId, witness));
        }
    }

    /**
     * Stores an entry on copies that lack it, and completes once it will outlast any one node or zone. Repair makes the
     * third copy.
     */
    private CompletableFuture<Void> storeOnDeniers(
            Map<Integer, Answer> answers, long ledgerId, Entry entry, long lastConfirmed) {
        List<Integer> holders = holders(answers);
        List<Integer> takers = deniers(answers).stream()
                .filter(node -> peers.areInOneLosableZone(holders)
                        && !peers.areInOneLosableZone(List.of(holders.getFirst(), node)))
                .toList();
        return (takers.isEmpty() && holders.size() == 1 ? deniers(answers) : takers)
                .stream()
                        .map(node -> store.on(node, ledgerId, entry, lastConfirmed))
                        .reduce((one, other) -> one.exceptionallyCompose(_ -> other))
                        .orElseGet(() -> CompletableFuture.completedFuture(null));
    }

    private static List<Integer> holders(Map<Integer, Answer> answers) {
        return answering(answers, Answer.HOLDS);
    }

    private static List<Integer> deniers(Map<Integer, Answer> answers) {
        return answering(answers, Answer.DENIES, Answer.DENIES_AFTER_A_START);
    }

    /** Returns the nodes that have an entry or can be given it. */
    private static List<Integer> sound(Map<Integer, Answer> answers) {
        return answering(answers, Answer.HOLDS, Answer.DENIES, Answer.DENIES_AFTER_A_START);
    }

    private static List<Integer> answering(Map<Integer, Answer> answers, Answer... wanted) {
        return answers.keySet().stream()
                .filter(node -> Arrays.asList(wanted).contains(answers.get(node)))
                .toList();
    }

    private static Map<Integer, Answer> withSilentNotary(
            Map<Integer, Answer> answers, Map<Integer, Answer> ofNotary, Receipt receipt) {
        Map<Integer, Answer> all = new TreeMap<>(receipt == Receipt.SILENT ? ofNotary : Map.of());
        all.putAll(answers);
        return all;
    }

    /** Explains the wait for an entry that has a receipt. The copies that deny it must have lost it. */
    private String whyLost(long ledgerId, Map<Integer, Answer> answers, Path operatorsWord) {
        Map<Integer, Answer> corrected = new TreeMap<>(answers);
        deniers(answers).forEach(node -> corrected.put(node, Answer.FORGOTTEN));
        String why = whyUndecided(ledgerId, corrected);
        return answers.containsValue(Answer.UNREACHABLE)
                ? why
                : "%s. To go on and lose its last entries, create %s on node %d"
                        .formatted(why, operatorsWord, peers.self());
    }

    private static String whyUndecided(long ledgerId, Map<Integer, Answer> answers) {
        String causes = answers.entrySet().stream()
                .flatMap(copy -> causeOf(copy.getValue()).map(cause -> "node " + copy.getKey() + cause).stream())
                .collect(Collectors.joining(", and "));
        String remedy = answers.containsValue(Answer.UNREACHABLE)
                ? "Start the nodes that are down. Retire those that are gone for good, or start them on empty disks"
                : "Put back the disks that these nodes last ran on";
        return "Ledger %d cannot be sealed, since %s. %s".formatted(ledgerId, causes, remedy);
    }

    private static Optional<String> causeOf(Answer answer) {
        return switch (answer) {
            case FORGOTTEN -> Optional.of(" has an empty or old disk");
            case UNREADABLE -> Optional.of(" cannot read its copy");
            case UNREACHABLE -> Optional.of(" does not answer");
            default -> Optional.empty();
        };
    }
}
