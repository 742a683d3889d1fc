package dev.windlass.components.contraction.removal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Rows;
import dev.windlass.api.unstable.CoveringInput;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.RowType;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Tells the engine which accepted links name one of some accounts, or an id with one of some prefixes. It compares accounts by their
 * hashes. A row of its question has an account's key, or else a prefix as its bytes.
 */
public final class IdCover implements CoveringInput.Cover {
    /** Tells such a question from the rows of a retraction, which are wider. */
    static final int WIDTH = 1;

    private final KeyedRows accounts = new KeyedRows(1);

    /** None starts with another, so only the last one that sorts before an id can be its prefix. */
    private final NavigableSet<String> prefixes = new TreeSet<>();

    IdCover(Rows question) {
        NavigableSet<String> all = new TreeSet<>();
        for (int row = 0; row < question.size(); row++) {
            if (question.bytesLength(row) == 0) {
                var _ = accounts.insert(question.get(row, 0));
            } else {
                all.add(new String(question.copyBytes(row), UTF_8));
            }
        }
        for (String prefix : all) {
            if (!hasPrefix(prefix)) {
                prefixes.add(prefix);
            }
        }
    }

    public static Rows questionOf(List<String> accounts, List<String> prefixes) {
        Rows question = new Rows(WIDTH);
        accounts.forEach(account -> question.add(AccountId.parse(account).key()));
        for (String prefix : prefixes) {
            byte[] bytes = prefix.getBytes(UTF_8);
            question.add(0);
            question.appendBytes(bytes, 0, bytes.length);
        }
        return question;
    }

    @Override
    public boolean includes(Rows records, int row) {
        return RowType.of(records, row) == RowType.LINK
                && (includes(LinkEnd.SRC, records, row) || includes(LinkEnd.DST, records, row));
    }

    private boolean includes(LinkEnd end, Rows links, int row) {
        return accounts.find(end.key(links, row)) != KeyedRows.ABSENT
                || (!prefixes.isEmpty() && hasPrefix(end.id(links, row).toString()));
    }

    private boolean hasPrefix(String id) {
        String before = prefixes.floor(id);
        return before != null && id.startsWith(before);
    }
}
