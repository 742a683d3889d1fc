package dev.windlass.components.contraction.query;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.common.Root;
import dev.windlass.components.contraction.tags.TagBook;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.ComponentsReader;
import dev.windlass.components.read.Labels;
import dev.windlass.components.read.RingReader.Members;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Lists the members of a ring that have a tag. It goes through the ring's members or through all ids whose tags were
 * ever changed, whichever are fewer. So neither a huge ring with few tagged accounts nor a small ring in a cluster with
 * many takes long.
 *
 * <p>Either list is read in <em>stretches</em>, each of which gives the same members whenever it is read. A cursor says
 * how many members have been listed in all, in which stretch to go on, and how many of that stretch's members to skip.
 */
final class TaggedMembers {
    /** Takes rows of (id, the tag's number), and answers with those ids that have the tag. */
    static final Query AMONG = new Query("ids-with-tag", Routing.BY_KEY, TaggedMembers::among);

    /**
     * Searches a range of {@link TagBook#MARKS}. A request has (0, the tag's number, first row, row after the last).
     * The answer has a row that tells whether more follow, and then the ids that have the tag.
     */
    static final Query MARKED = new Query("marks-with-tag", Routing.BY_ADDRESS, TaggedMembers::marked);

    /** Lists all tags. The answer has a row for each: its number, whether a prefix gives it, and its name. */
    static final Query NAMES = new Query("names-of-tags", Routing.BY_ADDRESS, TaggedMembers::names);

    private static final int STRETCH_IDS = 8_192;
    private static final int STRETCHES_IN_A_PAGE = 32;

    /** The heap for one id while it is asked about, answered and sorted. */
    private static final int BYTES_PER_ID = 300;

    private static final String START = "";

    private final PublishedWindow window;
    private final ComponentsReader labels;
    private final Root root;
    private final String tag;
    private final int stretchIds;

    /**
     * The tagged members that one stretch of the search has found, and where the next stretch starts, which is null
     * after the last.
     */
    private record Stretch(List<AccountId> finds, @Nullable String next) {}

    private record Cursor(long listed, int skipped, String stretch) {}

    TaggedMembers(PublishedWindow window, ComponentsReader labels, Root root, String tag, int maxStretchIds) {
        this.window = window;
        this.labels = labels;
        this.root = root;
        this.tag = tag;
        this.stretchIds = Math.min(STRETCH_IDS, maxStretchIds);
    }

    static List<String> readNames(PublishedWindow window) {
        Rows names = askForNames(window);
        return IntStream.range(0, names.size())
                .mapToObj(row -> nameIn(names, row))
                .sorted()
                .toList();
    }

    Members page(int limit, @Nullable String cursor) {
        Cursor at = cursor == null ? new Cursor(0, 0, START) : decode(cursor);
        long count = root.tags().getOrDefault(tag, 0L);
        AccountIds members = new AccountIds();
        if (at.listed() < count) {
            window.hold((long) BYTES_PER_ID * stretchIds);
            at = search(at, count, limit, members);
        }
        return new Members(root.label(), root.size(), root.tags(), members, at.listed() < count ? encode(at) : null);
    }

    private Cursor search(Cursor start, long count, int limit, AccountIds members) {
        Rows names = askForNames(window);
        int row = IntStream.range(0, names.size())
                .filter(each -> nameIn(names, each).equals(tag))
                .findAny()
                .orElseThrow();
        int number = (int) names.get(row, 0);
        boolean byMembers = names.get(row, 1) != 0 || root.size() <= window.total(TagBook.MARKED);
        Cursor at = start;
        for (int read = 0; read < STRETCHES_IN_A_PAGE && members.size() < limit && at.listed() < count; read++) {
            Stretch stretch = byMembers ? ofMembers(at.stretch(), number) : ofMarks(at.stretch(), number);
            List<AccountId> taken = stretch.finds().stream()
                    .sorted()
                    .skip(at.skipped())
                    .limit(limit - members.size())
                    .toList();
            taken.forEach(members::add);
            long listed = at.listed() + taken.size();
            int skipped = at.skipped() + taken.size();
            if (skipped < stretch.finds().size() || listed == count) {
                at = new Cursor(listed, skipped, at.stretch());
            } else if (stretch.next() != null) {
                at = new Cursor(listed, 0, stretch.next());
            } else {
                throw new IllegalStateException("A ring counts " + count + " accounts with a tag, and has " + listed);
            }
        }
        return at;
    }

    private Stretch ofMembers(String start, int number) {
        Members page = new MemberPages(window, root).page(stretchIds, start.equals(START) ? null : start);
        Rows request = new Rows(2, page.members().size());
        for (int index = 0; index < page.members().size(); index++) {
            request.set(request.addCopy(page.members().rows(), index), 1, number);
        }
        List<AccountId> finds = new ArrayList<>();
        for (Rows answer : window.ask(AMONG, request)) {
            IntStream.range(0, answer.size()).forEach(row -> finds.add(AccountId.read(answer, row, 0)));
        }
        return new Stretch(finds, page.next());
    }

    /**
     * Reads one stretch of the ids whose tags were changed, which is the same few rows of every partition. Returns
     * those that have the tag and are in the ring.
     */
    private Stretch ofMarks(String start, int number) {
        long from = start.equals(START) ? 0 : Integer.parseUnsignedInt(start);
        long to = from + Math.ceilDiv(stretchIds, window.partitions());
        Rows request = new Rows(4);
        request.add(0, number, from, to);
        AccountIds tagged = new AccountIds();
        boolean more = false;
        for (Rows answer : window.askAll(MARKED, request)) {
            more |= answer.get(0, 0) != 0;
            IntStream.range(1, answer.size()).forEach(row -> tagged.addFrom(answer, row, 0));
        }
        Labels found = labels.lookup(tagged);
        List<AccountId> finds = IntStream.range(0, tagged.size())
                .filter(index -> found.sizes()[index] == root.size()
                        && found.labels().get(index).equals(root.label()))
                .mapToObj(tagged::get)
                .toList();
        return new Stretch(finds, more ? Long.toString(to) : null);
    }

    private String encode(Cursor cursor) {
        String text = cursor.listed() + "~" + cursor.skipped() + "~" + cursor.stretch();
        CRC32C checksum = new CRC32C();
        checksum.update((window.window() + "~" + root.address() + "~" + tag + "~" + text).getBytes(UTF_8));
        return text + "~" + Long.toHexString(checksum.getValue());
    }

    private Cursor decode(String text) {
        if (text.matches("([0-9]{1,12})~([0-9]{1,9})~[A-Za-z0-9_-]*~[0-9a-f]+")) {
            String[] parts = text.split("~", -1);
            Cursor cursor = new Cursor(Long.parseLong(parts[0]), Integer.parseInt(parts[1]), parts[2]);
            if (encode(cursor).equals(text)) {
                return cursor;
            }
        }
        throw new IllegalArgumentException("The cursor is not one of this component and tag in window "
                + window.window() + ". Pass the previous page's 'next' as it is, with the same tag");
    }

    private static Rows askForNames(PublishedWindow window) {
        Rows request = new Rows(1);
        request.add(Keys.address(0, 0));
        return window.ask(NAMES, request).getFirst();
    }

    private static String nameIn(Rows names, int row) {
        return new String(names.copyBytes(row), US_ASCII);
    }

    private static Rows names(Rows request, PartitionView state) {
        TagBook book = new TagBook(state);
        Rows answer = new Rows(2);
        for (int row = 0; row < book.tags(); row++) {
            byte[] name = book.nameInRow(row).getBytes(US_ASCII);
            answer.add(book.numberOf(name), book.hasPrefix(book.numberOf(name)) ? 1 : 0);
            answer.appendBytes(name, 0, name.length);
        }
        return answer;
    }

    private static Rows among(Rows request, PartitionView state) {
        TagBook book = new TagBook(state);
        Rows answer = new Rows(1);
        for (int row = 0; row < request.size(); row++) {
            if (TagBook.has(book.own(request.get(row, 0), request.copyBytes(row)), (int) request.get(row, 1))) {
                answer.add(request.get(row, 0));
                answer.appendBytesOf(request, row);
            }
        }
        return answer;
    }

    private static Rows marked(Rows request, PartitionView state) {
        TagBook book = new TagBook(state);
        TableView marks = state.table(TagBook.MARKS);
        long end = Math.min(marks.size(), request.get(0, 3));
        Rows answer = new Rows(1);
        answer.add(end < marks.size() ? 1 : 0);
        for (int row = (int) Math.clamp(request.get(0, 2), 0, end); row < end; row++) {
            if (TagBook.has(book.own(marks.get(row, 0), marks.copyBytes(row)), (int) request.get(0, 1))) {
                AccountLayout.addKey(marks, row, answer);
            }
        }
        return answer;
    }
}
