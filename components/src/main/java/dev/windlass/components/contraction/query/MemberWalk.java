package dev.windlass.components.contraction.query;

import dev.windlass.api.PublishedWindow;
import dev.windlass.components.link.AccountId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Lists the members of many {@linkplain Branch branches} together, in any order and in bounded memory. The caller gives
 * each branch a number, which comes back with its members.
 */
final class MemberWalk {
    private static final int ROUND_MEMBERS = 8_192;

    private final PublishedWindow window;
    private final Deque<Numbered> unopened = new ArrayDeque<>();

    private record Numbered(Branch branch, int number) {}

    MemberWalk(PublishedWindow window) {
        this.window = window;
    }

    void add(Branch branch, int number) {
        unopened.push(new Numbered(branch, number));
    }

    boolean isDone() {
        return unopened.isEmpty();
    }

    /** Makes one round of questions, and hands over each member that it finds with the number of its branch. */
    void round(ObjIntConsumer<AccountId> members) {
        Branch.Request request = new Branch.Request();
        List<Integer> numbers = new ArrayList<>();
        for (long room = ROUND_MEMBERS; room > 0 && !unopened.isEmpty(); ) {
            Numbered next = unopened.pop();
            request.add(next.branch, room, ROUND_MEMBERS);
            numbers.add(next.number);
            room -= next.branch.members();
        }
        List<List<Branch>> children = request.sendForEach(
                window,
                (rows, row, field) ->
                        members.accept(AccountId.read(rows, row, field), numbers.get(Branch.parentOf(rows, row))));
        for (int parent = children.size() - 1; parent >= 0; parent--) {
            for (Branch child : children.get(parent).reversed()) {
                if (!child.isLeaf()) {
                    add(child, numbers.get(parent));
                }
            }
        }
    }
}
