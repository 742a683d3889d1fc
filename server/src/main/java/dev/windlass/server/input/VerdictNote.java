package dev.windlass.server.input;

import dev.windlass.api.Rows;
import dev.windlass.engine.wire.StoredFormat;
import java.util.BitSet;
import java.util.List;

/**
 * What is stored with a batch's verdict, so that a retry gets the same reply.
 *
 * @param accounts the denied accounts that the batch named
 * @param prefixes the denied prefixes that its ids had
 * @param invalidRecords a hash of the indexes of a job's invalid records, or 0
 * @param placeholders a bit set with two bits for each link, which say whether its ids were refused as placeholders or otherwise
 *     doubtful
 * @param rejected a bit set of all invalid and denied links. It is stored only if they can be asked for by key, or a job has judged
 *     them.
 * @param spared a bit set of the links that passed the deny-list in a replay, since they came before their entries
 */
@SuppressWarnings("ArrayRecordComponent") // Notes are compared as bytes.
public record VerdictNote(
        Rows accounts,
        List<String> prefixes,
        long invalidRecords,
        byte[] placeholders,
        byte[] rejected,
        byte[] spared) {
    public static final StoredFormat<VerdictNote> FORMAT =
            new StoredFormat<>("note on a verdict", VerdictNote.class, "DeniedNote");

    public VerdictNote(Rows accounts, List<String> prefixes, long invalidRecords, byte[] placeholders) {
        this(accounts, prefixes, invalidRecords, placeholders, new byte[0]);
    }

    public VerdictNote(
            Rows accounts, List<String> prefixes, long invalidRecords, byte[] placeholders, byte[] rejected) {
        this(accounts, prefixes, invalidRecords, placeholders, rejected, new byte[0]);
    }

    public VerdictNote withPlaceholders(BitSet doubtful) {
        return new VerdictNote(accounts, prefixes, invalidRecords, doubtful.toByteArray(), rejected, spared);
    }

    public VerdictNote withSpared(BitSet links) {
        return new VerdictNote(accounts, prefixes, invalidRecords, placeholders, rejected, links.toByteArray());
    }

    /** Adds the rejected links to a stored note. */
    public static byte[] listing(byte[] note, BitSet rejected) {
        VerdictNote old = of(note);
        return rejected.isEmpty()
                ? note
                : FORMAT.encode(new VerdictNote(
                        old.accounts,
                        old.prefixes,
                        old.invalidRecords,
                        old.placeholders,
                        rejected.toByteArray(),
                        old.spared));
    }

    /** Reads a stored note, which is empty if it has nothing to say. */
    public static VerdictNote of(byte[] note) {
        return note.length == 0 ? new VerdictNote(new Rows(1), List.of(), 0, new byte[0]) : FORMAT.decode(note);
    }
}
