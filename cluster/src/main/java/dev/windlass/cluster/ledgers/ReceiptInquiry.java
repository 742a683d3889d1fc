package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.ledgers.SealRule.Receipt;
import dev.windlass.cluster.ledgers.SealRule.Vote;
import dev.windlass.cluster.ledgers.Survey.Answer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.versioning.Versioned;

/**
 * A seal's search for the {@linkplain Receipts receipt} of an entry that a copy has denied. It looks in the ledger's record, and asks
 * the {@link Notary}. A receipt that the notary shows goes into the record, so that no later seal depends on hearing it again.
 */
final class ReceiptInquiry {
    private final Catalog catalog;
    private final Votes votes;
    private final LedgerMetadata ledger;
    private final long entryId;

    /** The file by which an operator gives up what all the ledger's copies have lost. */
    private final Path operatorsWord;

    private final Optional<Survey> question;
    private boolean isStored;

    ReceiptInquiry(
            Catalog catalog, BookieClient bookies, Votes votes, Path directory, LedgerMetadata ledger, Survey copies) {
        this.catalog = catalog;
        this.votes = votes;
        this.ledger = ledger;
        this.entryId = copies.entryId();
        this.operatorsWord = directory.resolve("give-up-end-of-" + ledger.getLedgerId());
        this.question =
                LedgerRecords.notary(ledger).map(notary -> copies.askForReceipt(bookies, notary, ledger.getLedgerId()));
        this.isStored = entryId <= LedgerRecords.receiptSeen(ledger);
    }

    /** Returns the notary's answer so far under its node, or nothing if there is no notary. */
    Map<Integer, Answer> answer() {
        return question.map(Survey::answers).orElse(Map.of());
    }

    /** Returns what the record and an {@link #answer} say together, having stored a receipt that is news. */
    Receipt conclude(Map<Integer, Answer> answer) throws IOException, InterruptedException {
        Receipt said = answer.entrySet().stream()
                .map(notary -> interpret(notary.getKey(), notary.getValue()))
                .findAny()
                .orElse(Receipt.NO_NOTARY);
        if (said == Receipt.EXISTS && !isStored) {
            store();
        }
        if (!isStored && entryId > LedgerRecords.confirmed(ledger)) {
            return said;
        }
        // A notary takes back a receipt that it has shown when an operator deletes its file of ends.
        boolean isTakenBack = said == Receipt.DENIED && entryId > LedgerRecords.confirmed(ledger);
        return isTakenBack || Files.exists(operatorsWord) ? Receipt.WITHDRAWN : Receipt.EXISTS;
    }

    Path operatorsWord() {
        return operatorsWord;
    }

    private Receipt interpret(int notary, Answer answer) {
        Vote vote = votes.of(
                        notary,
                        ledger.getLedgerId(),
                        answer,
                        question.orElseThrow().age())
                .orElse(Vote.SILENT);
        return switch (vote) {
            case DENIES, DENIES_AFTER_A_START -> Receipt.DENIED;
            // A notary shows its receipt by the answer with which a copy says that it has lost the entry.
            case GONE -> answer == Answer.FORGOTTEN ? Receipt.EXISTS : Receipt.LONG_SILENT;
            case LONG_SILENT -> Receipt.LONG_SILENT;
            case SILENT -> Receipt.SILENT;
            case AWAITED -> Receipt.AWAITED;
        };
    }

    private void store() throws IOException, InterruptedException {
        while (!isStored) {
            Versioned<LedgerMetadata> record = Futures.await(catalog.read(ledger.getLedgerId()));
            LedgerMetadata current = record.getValue();
            try {
                if (!current.isClosed() && LedgerRecords.receiptSeen(current) < entryId) {
                    Futures.await(catalog.update(
                            LedgerRecords.withReceiptSeen(current, entryId), record.getVersion(), Set.of()));
                }
                isStored = true;
            } catch (IOException e) {
                if (!Futures.isOvertaken(e)) {
                    throw e;
                }
            }
        }
    }
}
