package dev.windlass.components.contraction.query;

import dev.windlass.api.Keys;
import dev.windlass.api.PublishedWindow;
import dev.windlass.components.common.Root;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.RingReader.Members;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists a ring's members a page at a time. A cursor is the {@linkplain Branch branches} still to be read, at most two for
 * each level of the tree, and a checksum that ties them to one ring and one window.
 */
final class MemberPages {
    private static final int BRANCH_BYTES = 1 + 2 * Long.BYTES;
    private static final int MAX_BRANCHES = 256;

    /** The most rounds for one page. Only a long stretch of empty nodes, which their accounts have left, takes this many. */
    private static final int MAX_ROUNDS = 512;

    private final PublishedWindow window;
    private final Root root;

    MemberPages(PublishedWindow window, Root root) {
        this.window = window;
        this.root = root;
    }

    Members page(int limit, @Nullable String cursor) {
        List<Branch> branches =
                cursor == null ? List.of(new Branch(Branch.Kind.RING, root.address(), root.size())) : decode(cursor);
        AccountIds members = new AccountIds();
        for (int round = 0; members.size() < limit && !branches.isEmpty(); round++) {
            Branch.Request request = new Branch.Request();
            int opened = 0;
            for (long room = (long) limit - members.size(); room > 0 && opened < branches.size(); opened++) {
                // After too many rounds, open only branches that fit the page whole. That finishes those already begun,
                // and keeps the cursor short.
                if (round >= MAX_ROUNDS && branches.get(opened).members() > room) {
                    break;
                }
                request.add(branches.get(opened), room, limit);
                room -= branches.get(opened).members();
            }
            if (opened == 0) {
                break;
            }
            List<Branch> next = new ArrayList<>(request.send(window, members::addFrom));
            next.removeIf(Branch::isLeaf);
            next.addAll(branches.subList(opened, branches.size()));
            branches = next;
        }
        return new Members(
                root.label(),
                root.size(),
                root.tags(),
                members,
                branches.isEmpty() || members.size() == root.size() ? null : encode(branches));
    }

    private String encode(List<Branch> branches) {
        ByteBuffer out = ByteBuffer.allocate(branches.size() * BRANCH_BYTES);
        for (Branch branch : branches) {
            out.put((byte) (branch.kind() == Branch.Kind.GROUPS ? 0 : 1));
            out.putLong(branch.address()).putLong(branch.members());
        }
        return cursors().encode(out.array());
    }

    private List<Branch> decode(String cursor) {
        ByteBuffer in = cursors().decode(cursor).orElseThrow(this::invalidCursor);
        if (in.remaining() % BRANCH_BYTES != 0 || in.remaining() / BRANCH_BYTES > MAX_BRANCHES) {
            throw invalidCursor();
        }
        List<Branch> branches = new ArrayList<>();
        while (in.hasRemaining()) {
            Branch branch =
                    new Branch(in.get() == 0 ? Branch.Kind.GROUPS : Branch.Kind.HOOKS, in.getLong(), in.getLong());
            int partition = Keys.addressPartition(branch.address());
            if (partition < 0 || partition >= window.partitions() || branch.members() < 1) {
                throw invalidCursor();
            }
            branches.add(branch);
        }
        return branches;
    }

    private Cursors cursors() {
        return new Cursors(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(window.window())
                .putLong(root.address())
                .array());
    }

    private IllegalArgumentException invalidCursor() {
        return new IllegalArgumentException("The cursor is not one of this component in window " + window.window()
                + ". Pass the previous page's 'next' as it is, and name that page's window");
    }
}
