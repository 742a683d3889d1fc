package dev.windlass.components.contraction.query;

import dev.windlass.api.ArchiveView;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Joins;
import dev.windlass.components.contraction.store.MergeLog;
import dev.windlass.components.contraction.store.Nodes;
import java.util.ArrayList;
import java.util.List;

/**
 * A part of a ring's {@linkplain MergeLog tree of members} that has not been read yet. It knows how many members it has or had,
 * so a reader can open just as many branches as fill a page, all in one round.
 */
record Branch(Kind kind, long address, long members) {
    /**
     * Opens branches. A request's row has (address, kind, members, number, members wanted, children wanted). The answer
     * has the branch's first children, in order, and then one branch for the rest. A child is (id, address, kind,
     * members, number), and only a member has an id.
     */
    static final Query OPEN = new Query("open-branches", Routing.BY_ADDRESS, Opener::answer);

    private static final int ADDRESS = 1;
    private static final int KIND = 2;
    private static final int MEMBERS = 3;
    private static final int NUMBER = 4;
    private static final List<Kind> KINDS = List.of(Kind.values());

    enum Kind {
        /**
         * A whole ring, named by its root. Its children are the root's account and the groups that were attached to it.
         */
        RING,
        /**
         * A row of {@link MergeLog#GROUPS} and all earlier groups of the same root. Its children are each group's
         * {@link #HOOKS}.
         */
        GROUPS,
        /** Like {@link #GROUPS}, but only the newest groups, as many as add up to the branch's number of members. */
        NEWEST_GROUPS,
        /**
         * One group's consecutive rows of the {@link Joins}. Its children are the hooked accounts, and the groups that
         * each had while it was a root.
         */
        HOOKS,
        /** One member of the ring, which has no children. */
        MEMBER,
        /** A node whose account has left the ring. It has no children, and is not listed as a member. */
        EMPTY
    }

    boolean isLeaf() {
        return kind == Kind.MEMBER || kind == Kind.EMPTY;
    }

    /** Returns the position, in the request, of the branch that a row of the answer is a child of. */
    static int parentOf(Rows answer, int row) {
        return (int) answer.get(row, NUMBER);
    }

    /**
     * A batch of branches to open. Each is opened until its children have the wanted number of members, or are as many
     * as wanted.
     */
    static final class Request {
        private final Rows rows = new Rows(6);

        void add(Branch branch, long membersWanted, int childrenWanted) {
            int row = rows.add(branch.address, KINDS.indexOf(branch.kind), branch.members, rows.size());
            rows.set(row, 4, membersWanted);
            rows.set(row, 5, childrenWanted);
        }

        /**
         * Sends the request, passes each member found to {@code members}, and returns all children in the order of
         * their parents.
         */
        List<Branch> send(PublishedWindow window, MemberConsumer members) {
            return sendForEach(window, members).stream().flatMap(List::stream).toList();
        }

        List<List<Branch>> sendForEach(PublishedWindow window, MemberConsumer members) {
            List<List<Branch>> childrenByParent = new ArrayList<>();
            for (int row = 0; row < rows.size(); row++) {
                childrenByParent.add(new ArrayList<>());
            }
            for (Rows answer : window.ask(OPEN, rows)) {
                for (int row = 0; row < answer.size(); row++) {
                    Kind kind = KINDS.get((int) answer.get(row, KIND));
                    if (kind == Kind.MEMBER) {
                        members.accept(answer, row, 0);
                    }
                    childrenByParent
                            .get((int) answer.get(row, NUMBER))
                            .add(new Branch(kind, answer.get(row, ADDRESS), answer.get(row, MEMBERS)));
                }
            }
            return childrenByParent;
        }
    }

    /** Receives a member's id, which a row holds in one of its fields and its bytes. */
    @FunctionalInterface
    interface MemberConsumer {
        void accept(Rows rows, int row, int field);
    }

    /**
     * Answers {@link #OPEN} in one partition. A branch may come from a client's cursor, so one that points to no row is
     * treated as empty.
     */
    private static final class Opener {
        private final int partition;
        private final TableView accounts;
        private final ArchiveView groups;
        private final Joins hooks;
        private final ArchiveView formerRings;
        private final Rows answer = new Rows(NUMBER + 1);
        private long number;

        private Opener(PartitionView state) {
            partition = state.partition();
            accounts = state.table(Forest.ACCOUNTS);
            groups = state.archive(MergeLog.GROUPS);
            hooks = new Joins(state);
            formerRings = state.archive(MergeLog.FORMER_RINGS);
        }

        static Rows answer(Rows request, PartitionView state) {
            Opener opener = new Opener(state);
            for (int row = 0; row < request.size(); row++) {
                opener.number = request.get(row, 3);
                opener.open(
                        KINDS.get((int) request.get(row, 1)),
                        Keys.addressIndex(request.get(row, 0)),
                        request.get(row, 2),
                        request.get(row, 4),
                        request.get(row, 5));
            }
            return opener.answer;
        }

        private void open(Kind kind, int start, long members, long membersWanted, long childrenWanted) {
            if (kind == Kind.RING) {
                addRing(start, members, Forest.newestGroup(accounts, start));
                return;
            }
            int end = kind == Kind.HOOKS ? hooks.size() : groups.size();
            // After a retraction, read all groups. Their sizes still include the accounts that have left, so counting
            // up to the ring's size would stop too soon.
            boolean toTheEnd = kind == Kind.GROUPS && accounts instanceof Nodes;
            long opened = 0;
            int row = start;
            for (int children = 0; (toTheEnd || opened < members) && row >= 0 && row < end; children++) {
                if (opened >= membersWanted || children == childrenWanted) {
                    add(answer.add(), kind, Keys.address(partition, row), toTheEnd ? members : members - opened);
                    return;
                }
                if (kind != Kind.HOOKS) {
                    long membersAndPrevious = groups.get(row, 1);
                    add(answer.add(), Kind.HOOKS, groups.get(row, 0), Forest.number(membersAndPrevious));
                    opened += Forest.number(membersAndPrevious);
                    row = Forest.reference(membersAndPrevious);
                } else {
                    opened += addFormerRing(row++);
                }
            }
        }

        /** Adds an attached account and the groups that it had as a root, and returns the size that it had. */
        private long addFormerRing(int hook) {
            int formerRing = hooks.formerRing(hook);
            long state = formerRing == Forest.NONE ? 0 : formerRings.get(formerRing, 1);
            addRing(hooks.slot(hook), Forest.sizeIn(state), Forest.reference(state));
            return Forest.sizeIn(state);
        }

        private void addRing(int slot, long size, int newestGroup) {
            boolean isEmpty = Nodes.isEmpty(accounts, slot);
            add(
                    AccountLayout.addKey(accounts, slot, answer),
                    isEmpty ? Kind.EMPTY : Kind.MEMBER,
                    Keys.address(partition, slot),
                    1);
            if (size > 1) {
                add(answer.add(), Kind.GROUPS, Keys.address(partition, newestGroup), isEmpty ? size : size - 1);
            }
        }

        private void add(int row, Kind kind, long address, long members) {
            answer.set(row, ADDRESS, address);
            answer.set(row, KIND, KINDS.indexOf(kind));
            answer.set(row, MEMBERS, members);
            answer.set(row, NUMBER, number);
        }
    }
}
