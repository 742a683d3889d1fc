package dev.windlass.components.common;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkEnd;

/**
 * Numbers the distinct accounts in one partition's links, and asks each one's owner about it once. However busy an
 * account is, its owner hears of it at most once from each partition.
 */
public final class Endpoints {
    /** The field of a question with the address to answer to: the asking partition, and the account's number there. */
    public static final int REPLY_TO = 1;

    private final int partition;
    private final KeyedRows questions;

    /** Creates an empty set, whose questions have {@code width} fields. */
    public Endpoints(int partition, int width) {
        this.partition = partition;
        this.questions = new KeyedRows(width);
    }

    /** Returns the number of one of a link's two accounts, and adds the account if it is new. */
    public int add(Rows links, int row, LinkEnd end) {
        int number = questions.insert(
                end.key(links, row), links.bytes(), end.textOffset(links, row), end.textLength(links, row));
        questions.set(number, REPLY_TO, Keys.address(partition, number));
        return number;
    }

    public void reserve(int more) {
        questions.reserve(more);
    }

    public int size() {
        return questions.size();
    }

    /** Adds one to a counter in the question about an account. {@code field} is one of the caller's own fields. */
    public void increment(int number, int field) {
        questions.set(number, field, questions.get(number, field) + 1);
    }

    /**
     * Sends the questions about the accounts from number {@code from} on, each with {@code further} as an extra field.
     * They are kept, so that the accounts keep their numbers.
     */
    public void ask(Outbox owners, int from, long further) {
        Rows rows = questions.rows();
        for (int number = from; number < rows.size(); number++) {
            owners.send(rows.get(number, 0), rows.get(number, REPLY_TO), further);
            if (rows.hasBytes()) {
                owners.appendBytes(rows.bytes(), rows.bytesOffset(number), rows.bytesLength(number));
            }
        }
    }

    /** Sends all questions, and forgets them. */
    public void ask(Outbox owners) {
        for (int number = 0; number < questions.size(); number++) {
            owners.sendCopy(questions.rows(), number);
        }
        questions.clear();
    }

    /** Packs the numbers of a link's two ends into one field. */
    public static long pair(int first, int second) {
        return (long) first << Integer.SIZE | second;
    }

    public static int first(long pair) {
        return (int) (pair >>> Integer.SIZE);
    }

    public static int second(long pair) {
        return (int) pair;
    }
}
