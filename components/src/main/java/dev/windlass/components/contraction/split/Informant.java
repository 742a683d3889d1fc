package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.common.Endpoints;
import dev.windlass.components.contraction.removal.LinksLeft;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.contraction.store.Joins;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.contraction.store.Nodes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Gives other partitions the {@link Facts} about this one's accounts, nodes and links, as the previous window left them. Windows go by during a
 * survey, but they only add: a hook stays as it is. So it need only speak again of a root, a gone account or a set of links.
 *
 * <p>While it has few questions it also asks the next questions in the asker's name, which halves the supersteps of a chain.
 */
final class Informant {
    /** An account's or a node's address, the asker's partition, and 1 for an account. */
    static final Channel QUESTIONS = Channel.byAddress("survey-questions", 3).asTrailing();

    /** A partition's address, an account, the asker, how many entries to read, and to about how many further accounts to pass the question on. */
    static final Channel SET_QUESTIONS = Channel.byAddress("set-questions", 5).asTrailing();

    /** An account, and the partition that asks whether it is to leave. */
    static final Channel FATE_QUESTIONS = Channel.byAddress("fate-questions", 2).asTrailing();

    /** A set of which less than this part is left is read so many times further, without being asked. */
    private static final int SPARSE_SET = 16;

    /** A link has fewer kinds than this, or else the limit grows past them. */
    static final int LEAST_LIMIT = 32;

    static final int LIMIT_OF_GUESS = 12;

    /** An account with more links than this passes no question on. It is probably in the giant. */
    static final int MOST_FOLLOWED = 4;

    /** With more questions in one superstep, messages cost more than supersteps, so none is passed on. */
    private static final int MOST_FOR_EAGER = 512;

    /** A parent that so many askers need is probably a giant's root, which would hear of each asker from every partition. */
    private static final int MOST_ASKERS_OF_PARENT = 4;

    /** The bits of an address that are in use. */
    private static final int ASKER_SHIFT = Long.bitCount(Handle.ADDRESS_MASK);

    // The fields of a set that was listed.
    private static final int LIMIT = 1;

    /** It had all links before this time. A later one matters even if it is not joined yet, since another referee may make it a bypass. */
    private static final int BEFORE = 2;

    private final int partition;
    private final Repair repair;
    private final RemovedEnds removed;

    // The keys of these three have an asker above an address. They have been answered, or passed to their owners.
    private final KeyedRows accounts;
    private final KeyedRows nodes;
    private final KeyedRows sets;

    /** Questions whose answer was a root or a gone account, and 1 if that root's ring was small. */
    private final Rows watched;

    /** A parent, and how many questions about it have been passed on. */
    private final KeyedRows parents;

    /** It is valid for one call. */
    private boolean isEager;

    Informant(LoopContext context, Repair repair, RemovedEnds removed) {
        this.partition = context.partition();
        this.repair = repair;
        this.removed = removed;
        accounts = context.keyedRows("told-accounts", 1);
        nodes = context.keyedRows("told-nodes", 1);
        sets = context.keyedRows("told-sets", BEFORE + 1);
        parents = context.keyedRows("asked-parents", 2);
        watched = context.rows("told-roots", QUESTIONS.width() + 1);
    }

    void answer(Superstep step) {
        Rows questions = all(step, QUESTIONS);
        Rows setQuestions = all(step, SET_QUESTIONS);
        tellOfFates(step, all(step, FATE_QUESTIONS));
        isEager = questions.size() + setQuestions.size() <= MOST_FOR_EAGER;
        Rows wanted = new Rows(2);
        for (int row = 0; row < questions.size(); row++) {
            ask(step, questions.get(row, 0), (int) questions.get(row, 1), questions.get(row, 2) != 0, wanted);
        }
        Rows unread = new Rows(SET_QUESTIONS.width());
        for (int row = 0; row < setQuestions.size(); row++) {
            int set = sets.insert(keyOf(setQuestions.get(row, 1), (int) setQuestions.get(row, 2)));
            if (setQuestions.get(row, 3) > sets.get(set, LIMIT)) {
                sets.set(set, LIMIT, setQuestions.get(row, 3));
                unread.addCopy(setQuestions, row);
            }
        }
        listAll(step, unread, wanted);
        tellOfNodes(step, wanted);
    }

    void forget() {
        Stream.of(accounts, nodes, sets, parents).forEach(KeyedRows::clear);
    }

    /** Tells of the roots that have been attached or have stopped being small, and of the accounts that are back. */
    void renewRoots(Superstep step) {
        TableView forest = step.table(Forest.ACCOUNTS);
        int firstOpenHook = Joins.firstOfWindow(step);
        Rows all = new Rows(watched.width());
        all.addRange(watched, 0, watched.size());
        watched.truncate(0);
        Rows wanted = new Rows(2);
        for (int row = 0; row < all.size(); row++) {
            int index = Keys.addressIndex(all.get(row, 0));
            boolean isAccount = all.get(row, 2) != 0;
            if (isAccount && Nodes.of(forest, index) != KeyedRows.ABSENT) {
                tellOfAccount(step, all.get(row, 0), (int) all.get(row, 1), wanted);
            } else if (!isAccount
                    && (hookOf(forest, index, firstOpenHook) != Forest.NONE
                            || (all.get(row, 3) != 0 && !repair.isSmall(sizeOf(forest, index))))) {
                wanted.add(index, all.get(row, 1));
            } else {
                watched.addCopy(all, row);
                continue;
            }
            step.voteToContinue();
        }
        isEager = true;
        tellOfNodes(step, wanted);
    }

    /** Lists sets again that have grown since, given accounts with the time of their latest new link. */
    void renewSets(Superstep step, KeyedRows grown) {
        Rows unread = new Rows(SET_QUESTIONS.width());
        for (int set = 0; grown.size() > 0 && set < sets.size(); set++) {
            long account = Handle.address(sets.get(set, 0));
            int row = grown.find(account);
            if (row != KeyedRows.ABSENT && grown.get(row, 1) >= sets.get(set, BEFORE)) {
                unread.add(0, account, sets.get(set, 0) >>> ASKER_SHIFT, sets.get(set, LIMIT), 1);
                step.voteToContinue();
            }
        }
        isEager = unread.size() <= MOST_FOR_EAGER;
        Rows wanted = new Rows(2);
        listAll(step, unread, wanted);
        tellOfNodes(step, wanted);
    }

    private static Rows all(Superstep step, Channel channel) {
        Rows rows = new Rows(channel.width());
        step.inbox(channel).forEach(batch -> rows.addRange(batch, 0, batch.size()));
        return rows;
    }

    private static long keyOf(long address, int asker) {
        return (long) asker << ASKER_SHIFT | address;
    }

    /** A hook of this window may yet be displaced, so it counts as none. */
    private static int hookOf(TableView forest, int node, int firstOpenHook) {
        return Forest.isRoot(forest, node) || Forest.hook(forest, node) >= firstOpenHook
                ? Forest.NONE
                : Forest.hook(forest, node);
    }

    private static long sizeOf(TableView forest, int node) {
        return Forest.isRoot(forest, node) ? Forest.size(forest, node) : Long.MAX_VALUE;
    }

    /** {@code wanted} takes own nodes, each with its asker. */
    private void ask(Superstep step, long address, int asker, boolean isAccount, Rows wanted) {
        KeyedRows told = isAccount ? accounts : nodes;
        int next = told.size();
        if (told.insert(keyOf(address, asker)) != next) {
            return;
        }
        if (Keys.addressPartition(address) != partition) {
            step.outbox(QUESTIONS).send(address, asker, isAccount ? 1 : 0);
        } else if (isAccount) {
            tellOfAccount(step, address, asker, wanted);
        } else {
            wanted.add(Keys.addressIndex(address), asker);
        }
    }

    private void tellOfFates(Superstep step, Rows questions) {
        for (int row = 0; row < questions.size(); row++) {
            boolean leaves = repair.leaving.find(Keys.addressIndex(questions.get(row, 0))) != KeyedRows.ABSENT;
            step.outbox(Facts.FATES)
                    .send(Keys.address((int) questions.get(row, 1), 0), questions.get(row, 0), leaves ? 1 : 0);
        }
    }

    private void tellOfAccount(Superstep step, long account, int asker, Rows wanted) {
        TableView forest = step.table(Forest.ACCOUNTS);
        int node = Nodes.of(forest, Keys.addressIndex(account));
        if (node == KeyedRows.ABSENT) {
            step.outbox(Facts.ACCOUNTS).send(Keys.address(asker, 0), account, Facts.NONE);
            watched.add(account, asker, 1);
        } else {
            Binding binding = Binding.of(step);
            Rows fact = new Rows(Facts.ACCOUNTS.width(), 1);
            fact.add(
                    Keys.address(asker, 0),
                    account,
                    Keys.address(partition, node),
                    Nodes.born(forest, node),
                    removed.hasAny(account) ? 0 : 1,
                    Math.min(
                            binding.fullSince(Keys.addressIndex(account)),
                            binding.finalBefore(repair.startOfWindow())));
            step.outbox(Facts.ACCOUNTS).sendCopy(fact, 0);
            ask(step, Keys.address(partition, node), asker, /* isAccount= */ false, wanted);
        }
    }

    private void tellOfNodes(Superstep step, Rows wanted) {
        if (wanted.isEmpty()) {
            return;
        }
        TableView forest = step.table(Forest.ACCOUNTS);
        int firstOpenHook = Joins.firstOfWindow(step);
        LongStream.Builder hooks = LongStream.builder();
        for (int row = 0; row < wanted.size(); row++) {
            int node = (int) wanted.get(row, 0);
            int hook = hookOf(forest, node, firstOpenHook);
            if (hook == Forest.NONE) {
                step.outbox(Facts.NODES)
                        .send(
                                Keys.address((int) wanted.get(row, 1), 0),
                                Keys.address(partition, node),
                                Facts.NONE,
                                sizeOf(forest, node));
                watched.add(
                        Keys.address(partition, node),
                        wanted.get(row, 1),
                        0,
                        repair.isSmall(sizeOf(forest, node)) ? 1 : 0);
            } else {
                hooks.add(Endpoints.pair(hook, row));
            }
        }
        Joins joins = new Joins(step, partition);
        Rows above = new Rows(2);
        // In this order each block is read once.
        for (long hookAndRow : hooks.build().sorted().toArray()) {
            tellOfHook(
                    step, joins, Endpoints.first(hookAndRow), (int) wanted.get(Endpoints.second(hookAndRow), 1), above);
        }
        tellOfNodes(step, above);
    }

    private void tellOfHook(Superstep step, Joins joins, int hook, int asker, Rows wanted) {
        Rows edge = new Rows(Edge.WIDTH, 1);
        joins.addEdge(hook, edge);
        long target = Handle.address(edge.get(0, Edge.FAR));
        long parent = Forest.parent(step.table(Forest.ACCOUNTS), joins.slot(hook));
        Rows fact = new Rows(Facts.NODES.width(), 1);
        fact.add(
                Keys.address(asker, 0),
                Keys.address(partition, joins.slot(hook)),
                target,
                Edge.account(edge, 0, Edge.NEAR_ACCOUNT),
                Edge.account(edge, 0, Edge.FAR_ACCOUNT),
                joins.era(hook).moment());
        fact.set(0, 1 + Facts.LINK_TIME, edge.get(0, Edge.TIME));
        fact.set(0, 1 + Facts.TIE_BREAKER, edge.get(0, Edge.TIE_BREAKER));
        fact.set(0, 1 + Facts.PARENT, parent);
        // The parent is further up the same chain, whose two stretches are then climbed at once.
        boolean asksParent = isEager && countAsker(parent) <= MOST_ASKERS_OF_PARENT;
        boolean asksTarget = target == parent ? asksParent : isEager;
        fact.set(0, Facts.TARGET_IS_ASKED, asksTarget ? 1 : 0);
        fact.set(0, Facts.PARENT_IS_ASKED, asksParent ? 1 : 0);
        step.outbox(Facts.NODES).sendCopy(fact, 0);
        if (asksTarget) {
            ask(step, target, asker, /* isAccount= */ false, wanted);
        }
        if (asksParent) {
            ask(step, parent, asker, /* isAccount= */ false, wanted);
        }
    }

    private long countAsker(long parent) {
        int row = parents.insert(parent);
        parents.set(row, 1, parents.get(row, 1) + 1);
        return parents.get(row, 1);
    }

    /** Reads each account's set once, as far as any asker wants it. */
    private void listAll(Superstep step, Rows questions, Rows wanted) {
        if (questions.isEmpty()) {
            return;
        }
        Map<Long, List<Integer>> byKey = IntStream.range(0, questions.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        row -> LinkStore.keyOf(questions.get(row, 1), partition), TreeMap::new, Collectors.toList()));
        Rows ranges = new Rows(SetsView.LIMIT + 1);
        byKey.forEach((key, rows) -> ranges.add(
                key,
                Long.MIN_VALUE,
                Long.MAX_VALUE,
                rows.stream().mapToLong(row -> questions.get(row, 3)).max().orElseThrow()));
        LinkReads.read(step, LinksLeft.view(step, repair.to()), ranges, (range, entries) -> {
            for (int question : Objects.requireNonNull(byKey.get(ranges.get(range, SetsView.KEY)))) {
                list(step, questions, question, entries, wanted);
            }
            return repair.work(entries.size() / Effort.READS_PER_ENTRY);
        });
    }

    private static void listRemoved(Superstep step, long account, int asker, long[] values) {
        for (long value : values) {
            step.outbox(Facts.LINKS).send(Keys.address(asker, 0), account, value, SetsView.REMOVED);
        }
    }

    private void list(Superstep step, Rows questions, int question, Rows entries, Rows wanted) {
        long account = questions.get(question, 1);
        int asker = (int) questions.get(question, 2);
        int limit = (int) questions.get(question, 3);
        long ahead = entries.size() > MOST_FOLLOWED ? 0 : questions.get(question, 4);
        sets.set(sets.find(keyOf(account, asker)), BEFORE, repair.startOfWindow());
        Outbox links = step.outbox(Facts.LINKS);
        Binding binding = Binding.of(step);
        long[] values = removed.of(account, limit);
        long[] left = IntStream.range(0, Math.min(limit, entries.size()))
                .filter(row -> entries.get(row, SetsView.FIRST_TIME) != SetsView.REMOVED)
                .mapToLong(row -> entries.get(row, SetsView.VALUE))
                .toArray();
        // A search begins with what is sent last, and so opens few of a retracted hub's other sets.
        boolean hasLinksLeft = !Arrays.stream(left).allMatch(LinkStore::isMark);
        if (hasLinksLeft) {
            listRemoved(step, account, asker, values);
        }
        for (int row = 0; row < Math.min(limit, entries.size()); row++) {
            long time = entries.get(row, SetsView.FIRST_TIME);
            long value = entries.get(row, SetsView.VALUE);
            if (time == SetsView.REMOVED
                    || time >= repair.joinedBefore()
                    || !(LinkStore.isMark(value) || binding.mayBind(entries, row))) {
                continue;
            }
            links.send(Keys.address(asker, 0), account, value, time);
            links.appendBytes(entries.bytes(), entries.bytesOffset(row), entries.bytesLength(row));
            if (isEager && !LinkStore.isMark(value) && entries.size() <= MOST_FOLLOWED) {
                long neighbour = LinkStore.neighbourIn(value);
                ask(step, neighbour, asker, /* isAccount= */ true, wanted);
                if (ahead > 0) {
                    step.outbox(SET_QUESTIONS)
                            .send(
                                    neighbour,
                                    neighbour,
                                    asker,
                                    LIMIT_OF_GUESS,
                                    (ahead - 1) / Math.max(1, left.length - 1));
                }
            }
        }

        if (!hasLinksLeft) {
            listRemoved(step, account, asker, values);
        }
        if (entries.size() >= limit && left.length + values.length <= limit / SPARSE_SET) {
            step.outbox(SET_QUESTIONS).send(Keys.address(partition, 0), account, asker, (long) limit * SPARSE_SET, 0);
            step.voteToContinue();
            return;
        }
        boolean hasAllRemoved = Keys.addressPartition(account) == partition
                && values.length < limit
                && !removed.hasPruned(account)
                && Arrays.stream(values).noneMatch(LinkStore::isMark);
        step.outbox(Facts.SETS)
                .send(
                        Keys.address(asker, 0),
                        account,
                        partition,
                        Math.max(entries.size(), values.length) < limit ? Facts.WHOLE : limit,
                        hasAllRemoved ? 1 : 0);
    }
}
