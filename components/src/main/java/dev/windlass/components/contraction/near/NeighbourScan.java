package dev.windlass.components.contraction.near;

import static dev.windlass.api.SetsView.FIRST_TIME;
import static dev.windlass.api.SetsView.KEY;
import static dev.windlass.api.SetsView.VALUE;
import static dev.windlass.components.contraction.near.NeighbourQuery.NUMBER;
import static dev.windlass.components.contraction.near.NeighbourQuery.TYPE;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.tags.TagBook;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One partition's answer to a {@link NeighbourQuery}. It takes the questions of each window in the order of the link store, and reads
 * many accounts' first few entries at once, so that no block is read twice. Only an account that has more is read again.
 */
final class NeighbourScan {
    /**
     * The most entries of the link store that one call reads. That takes a few milliseconds, for which the partition's next pass may
     * have to wait.
     */
    static final int MAX_ALLOWANCE = 32_768;

    /**
     * How many entries of the allowance a question uses up for finding where its account's links are in the link
     * store's files.
     */
    static final int ENTRIES_PER_QUESTION = 16;

    private static final int ENTRIES_PER_WINDOW = 64;

    /**
     * How many entries a question's first read takes. Most accounts have fewer, and with a low {@code maxDegree} they are enough to
     * show that a hub is busy.
     */
    private static final int FIRST_LIMIT = 48;

    private static final int LIMIT_GROWTH = 8;

    private static final Comparator<Question> IN_STORE_ORDER = (one, other) ->
            one.key == other.key ? Long.compare(one.fromValue, other.fromValue) : Long.compare(one.key, other.key);

    private final Rows request;
    private final PartitionView newest;
    private final int partition;
    private final Rows answer = new Rows(NeighbourQuery.ANSWER_WIDTH);
    private long allowance;

    NeighbourScan(Rows request, PartitionView state) {
        this.request = request;
        this.newest = state;
        this.partition = state.partition();
    }

    Rows run() {
        List<Question> questions = readQuestions();
        questions.sort(Comparator.comparingLong(question -> question.window));
        for (int from = 0, to = 0; from < questions.size() && allowance > 0; from = to) {
            long window = questions.get(from).window;
            while (to < questions.size() && questions.get(to).window == window) {
                to++;
            }
            new InWindow(newest.asOf(window)).answer(questions.subList(from, to));
            allowance -= ENTRIES_PER_WINDOW;
        }
        return answer;
    }

    private List<Question> readQuestions() {
        List<Question> questions = new ArrayList<>(request.size());
        for (int row = 0; row < request.size(); ) {
            Rule rule = new Rule(request, row);
            allowance = Math.min(MAX_ALLOWANCE, allowance + request.get(row, NeighbourQuery.ALLOWANCE));
            for (row++; row < request.size() && request.get(row, TYPE) != NeighbourQuery.RULE; row++) {
                questions.add(new Question(rule, row));
            }
        }
        return questions;
    }

    private static final class Rule {
        final byte[] kinds;
        final long wants;
        boolean hasNamedTags;

        Rule(Rows request, int row) {
            kinds = request.copyBytes(row);
            wants = request.get(row, NeighbourQuery.WANTS);
        }

        boolean wants(int anyOfBits) {
            return (wants & anyOfBits) != 0;
        }

        boolean followsKindOf(Rows entries, int row) {
            int start = entries.bytesOffset(row);
            int length = entries.bytesLength(row);
            for (int at = 0; at < kinds.length; at += 1 + kinds[at]) {
                if (kinds[at] == length
                        && Arrays.equals(kinds, at + 1, at + 1 + length, entries.bytes(), start, start + length)) {
                    return true;
                }
            }
            return kinds.length == 0;
        }
    }

    private final class Question {
        private static final long UNSEEN = -1;
        private static final byte[] NO_BYTES = {};

        final Rule rule;
        final int row;
        final long type;
        final long window;
        final long maxDegree;
        final long mayPass;
        long account;
        long key;
        long bindsBefore = Binding.NEVER;

        // Where the question's next read of the link store starts and ends, and how many entries it may take.
        long fromValue = Long.MIN_VALUE;
        byte[] fromBytes = NO_BYTES;
        long lastValue = Long.MAX_VALUE;
        int limit = FIRST_LIMIT;

        int neighbours;
        long passed;
        long countedValue = Long.MIN_VALUE;
        boolean hasMarks;
        boolean isBegun;

        Question(Rule rule, int row) {
            this.rule = rule;
            this.row = row;
            type = request.get(row, TYPE);
            window = request.get(row, NeighbourQuery.WINDOW);
            account = request.get(row, NeighbourQuery.ACCOUNT);
            maxDegree = request.get(row, NeighbourQuery.MAX_DEGREE);
            mayPass = request.get(row, NeighbourQuery.MAY_PASS);
            if (type == NeighbourQuery.FURTHER) {
                fromValue = request.get(row, NeighbourQuery.FROM_VALUE);
                fromBytes = request.copyBytes(row);
                lastValue = request.get(row, NeighbourQuery.LAST_VALUE);
                bindsBefore = request.get(row, NeighbourQuery.BINDS_BEFORE);
            }
        }

        boolean needsLinks() {
            return account != UNSEEN && maxDegree != Visit.NO_LINKS;
        }

        boolean reachesInto(Question next) {
            return key == next.key && lastValue >= next.fromValue;
        }

        void goOnAfter(Rows entries, int entry) {
            SetsView.Position after = SetsView.Position.after(entries, entry);
            fromValue = after.value();
            fromBytes = after.bytes();
        }

        void sayWhereToGoOn(int why) {
            say(why, fromValue, passed);
            answer.appendBytes(fromBytes, 0, fromBytes.length);
        }

        void say(int what, long first, long second) {
            answer.add(first, request.get(row, NUMBER), what, second);
        }
    }

    private final class InWindow {
        private final PartitionView state;
        private final TableView accounts;
        private @Nullable SetsView links;
        private @Nullable TagBook tags;
        private @Nullable Binding binding;
        private boolean hasCheckedStore;

        InWindow(PartitionView state) {
            this.state = state;
            this.accounts = state.table(Forest.ACCOUNTS);
        }

        void answer(List<Question> questions) {
            questions.forEach(this::locate);
            questions.sort(IN_STORE_ORDER);
            List<Question> open = questions;
            while (!open.isEmpty() && allowance > 0) {
                open = sweep(open);
            }
            for (Question question : open) {
                if (question.isBegun) {
                    question.sayWhereToGoOn(NeighbourQuery.CUT);
                }
            }
        }

        private void locate(Question question) {
            if (question.type == NeighbourQuery.BY_ID) {
                int slot = accounts.find(
                        question.account,
                        request.bytes(),
                        request.bytesOffset(question.row),
                        request.bytesLength(question.row));
                question.account =
                        Nodes.of(accounts, slot) == KeyedRows.ABSENT ? Question.UNSEEN : Keys.address(partition, slot);
            }
            question.key = question.account == Question.UNSEEN
                    ? Question.UNSEEN
                    : LinkStore.keyOf(question.account, partition);
        }

        /**
         * Reads each question's next entries, until the allowance is used up. Returns the questions that need more, in the link
         * store's order.
         */
        private List<Question> sweep(List<Question> questions) {
            List<Question> open = new ArrayList<>();
            int next = 0;
            while (next < questions.size() && allowance > 0) {
                List<Question> slice = new ArrayList<>();
                for (long planned = 0; next < questions.size() && planned < allowance; next++) {
                    Question question = questions.get(next);
                    if (!question.needsLinks()) {
                        begin(question);
                        question.say(NeighbourQuery.END, 0, 0);
                        allowance -= 2;
                    } else if (!slice.isEmpty() && slice.getLast().reachesInto(question)) {
                        // Its range overlaps the previous question's, which one read of the store does not allow, so it
                        // waits for the next sweep.
                        open.add(question);
                    } else {
                        question.limit = Math.clamp(allowance - planned, FIRST_LIMIT, question.limit);
                        planned += question.limit;
                        slice.add(question);
                    }
                }
                read(slice, open);
            }
            open.addAll(questions.subList(next, questions.size()));
            open.sort(IN_STORE_ORDER);
            return open;
        }

        private void read(List<Question> slice, List<Question> open) {
            if (slice.isEmpty()) {
                return;
            }
            Rows ranges = new Rows(SetsView.WIDTH, slice.size());
            for (Question question : slice) {
                ranges.add(question.key, question.fromValue, question.lastValue, question.limit);
                ranges.appendBytes(question.fromBytes, 0, question.fromBytes.length);
            }
            Rows entries = links().readEach(ranges);
            allowance -= entries.size() + (long) ENTRIES_PER_QUESTION * slice.size();
            int end = 0;
            for (Question question : slice) {
                int start = end;
                while (end < entries.size()
                        && entries.get(end, KEY) == question.key
                        && entries.get(end, VALUE) <= question.lastValue) {
                    end++;
                }
                begin(question);
                if (!take(question, entries, start, end)) {
                    question.say(NeighbourQuery.BUSY, 0, 0);
                } else if (question.passed == question.mayPass) {
                    question.sayWhereToGoOn(NeighbourQuery.PAUSED);
                } else if (end - start < question.limit) {
                    question.say(NeighbourQuery.END, 0, question.passed);
                } else {
                    question.goOnAfter(entries, end - 1);
                    question.limit *= LIMIT_GROWTH;
                    open.add(question);
                }
            }
        }

        /**
         * Adds the links among some entries to the answer, and the other partitions that they point to. Returns false, and adds
         * nothing, if the account turns out busy. It stops early once it has skipped as many links of other kinds as it may.
         */
        private boolean take(Question question, Rows entries, int start, int end) {
            int answered = answer.size();
            boolean hadMarks = question.hasMarks;
            for (int row = start; row < end; row++) {
                long value = entries.get(row, VALUE);
                if (entries.get(row, FIRST_TIME) == SetsView.REMOVED) {
                    continue;
                }
                if (LinkStore.isMark(value)) {
                    question.hasMarks = true;
                    question.say(NeighbourQuery.MARK, LinkStore.partitionIn(value), 0);
                } else if (!question.rule.followsKindOf(entries, row)) {
                    if (++question.passed == question.mayPass) {
                        question.goOnAfter(entries, row);
                        break;
                    }
                } else if (!question.rule.wants(NeighbourQuery.ONLY_BINDING) || isAdmitted(question, entries, row)) {
                    boolean isNew = value != question.countedValue && LinkStore.neighbourIn(value) != question.account;
                    if (isNew && ++question.neighbours > question.maxDegree) {
                        answer.truncate(answered);
                        return false;
                    }
                    question.countedValue = value;
                    sayLink(question, entries, row);
                }
            }
            if (question.hasMarks && !hadMarks && question.maxDegree != Visit.EVERY_LINK) {
                // The search will next fetch up to maxDegree links of this hub from other partitions. Deduct those from
                // the allowance now, so that it has the memory for them.
                allowance -= question.maxDegree;
            }
            return true;
        }

        private void sayLink(Question question, Rows entries, int row) {
            boolean wantsKind = question.rule.wants(NeighbourQuery.IDS_AND_KINDS);
            question.say(
                    wantsKind && !binding().mayBind(entries, row)
                            ? NeighbourQuery.LINK_OF_LOOSE_KIND
                            : NeighbourQuery.LINK,
                    LinkStore.neighbourIn(entries.get(row, VALUE)),
                    entries.get(row, FIRST_TIME));
            if (wantsKind) {
                answer.appendBytesOf(entries, row);
            }
        }

        private boolean isAdmitted(Question question, Rows entries, int row) {
            return binding().mayBind(entries, row)
                    && Binding.admitsBy(question.bindsBefore, entries.get(row, FIRST_TIME));
        }

        /** Starts an answer with what only the account's owner knows: its address, tags and id, and since when it is full. */
        private void begin(Question question) {
            if (question.isBegun) {
                return;
            }
            question.isBegun = true;
            if (question.type == NeighbourQuery.BY_ID) {
                describeCluster(question);
            }
            if (question.type == NeighbourQuery.FURTHER || question.account == Question.UNSEEN) {
                return;
            }
            int slot = Keys.addressIndex(question.account);
            question.say(
                    NeighbourQuery.FOUND,
                    question.account,
                    question.rule.wants(NeighbourQuery.TAGS) ? tagsOf(slot) : 0);
            if (question.rule.wants(NeighbourQuery.IDS_AND_KINDS)) {
                question.say(NeighbourQuery.ID, accounts.get(slot, 0), 0);
                answer.appendBytesOf(accounts, slot);
            }
            if (question.rule.wants(NeighbourQuery.ONLY_BINDING | NeighbourQuery.IDS_AND_KINDS)
                    && binding().isFull(slot)) {
                question.bindsBefore = binding().fullSince(slot);
                question.say(NeighbourQuery.FULL_SINCE, question.bindsBefore, 0);
            }
        }

        private void describeCluster(Question question) {
            if (!hasCheckedStore && accounts.size() > 0 && !LinkStore.isComplete(links())) {
                question.say(NeighbourQuery.LACKS_LINKS, 0, 0);
            }
            hasCheckedStore = true;
            if (question.rule.wants(NeighbourQuery.TAGS) && !question.rule.hasNamedTags) {
                question.rule.hasNamedTags = true;
                // A tag's number never changes, so the newest window's names serve for earlier windows too.
                TagBook book = new TagBook(newest);
                for (int row = 0; row < book.tags(); row++) {
                    byte[] name = book.nameInRow(row).getBytes(US_ASCII);
                    question.say(NeighbourQuery.TAG_NAME, book.numberOf(name), 0);
                    answer.appendBytes(name, 0, name.length);
                }
            }
        }

        private long tagsOf(int slot) {
            if (tags == null) {
                tags = new TagBook(state);
            }
            return tags.tags() == 0 ? 0 : tags.own(accounts.get(slot, 0), accounts.copyBytes(slot));
        }

        private SetsView links() {
            if (links == null) {
                links = state.sets(LinkStore.LINKS);
            }
            return links;
        }

        private Binding binding() {
            if (binding == null) {
                binding = Binding.of(state);
            }
            return binding;
        }
    }
}
