package dev.windlass.components.contraction.query;

import dev.windlass.api.PublishedWindow;
import dev.windlass.components.common.Root;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.ComponentsReader;
import dev.windlass.components.read.Labels;
import dev.windlass.components.read.RingReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** Merges of a history, whose parts may since have lost accounts to a retraction. */
final class Remnants {
    /** Counting this many members takes some tens of milliseconds. */
    private static final int MAX_COUNTED = 32_768;

    private final PublishedWindow window;
    private final ComponentsReader labels;
    private final Root ring;
    private final List<Parts.Part> parts = new ArrayList<>();
    private final List<RingReader.Merge> merges = new ArrayList<>();

    Remnants(PublishedWindow window, ComponentsReader labels, Root ring) {
        this.window = window;
        this.labels = labels;
        this.ring = ring;
    }

    void add(Parts.Part part, RingReader.Merge merge) {
        parts.add(part);
        merges.add(merge);
    }

    List<RingReader.Merge> merges() {
        return merges;
    }

    /**
     * Gives each part the size and the label of what is left of it, and tells whether any may have changed. One that is too large to count
     * keeps the size that it joined with, and if its label has left, is named by an account of its link.
     */
    boolean recount() {
        List<RingReader.Merge> before = List.copyOf(merges);
        long[] sizes = new long[parts.size()];
        AccountId[] smallest = new AccountId[parts.size()];
        ObjIntConsumer<AccountId> count = (member, part) -> {
            smallest[part] = sizes[part]++ == 0 || member.compareTo(smallest[part]) < 0 ? member : smallest[part];
        };
        MemberWalk walk = walkOfSmallest();
        while (!walk.isDone()) {
            walk.round(count);
        }
        Labels now = labels.lookup(
                AccountIds.of(merges.stream().map(RingReader.Merge::label).toArray(AccountId[]::new)));
        for (int part = 0; part < parts.size(); part++) {
            RingReader.Merge merge = merges.get(part);
            if (sizes[part] > 0) {
                merges.set(part, new RingReader.Merge(merge.window(), smallest[part], sizes[part], merge.link()));
            } else if (now.sizes()[part] == 0 || !now.labels().get(part).equals(ring.label())) {
                merges.set(
                        part, new RingReader.Merge(merge.window(), merge.link().src(), merge.size(), merge.link()));
            }
        }
        return !merges.equals(before)
                || parts.stream().mapToLong(Parts.Part::size).sum() > MAX_COUNTED;
    }

    private MemberWalk walkOfSmallest() {
        MemberWalk walk = new MemberWalk(window);
        long counted = 0;
        for (int number : IntStream.range(0, parts.size())
                .boxed()
                .sorted(Comparator.comparingLong(index -> parts.get(index).size()))
                .toList()) {
            Parts.Part part = parts.get(number);
            counted += part.size();
            if (counted <= MAX_COUNTED) {
                walk.add(new Branch(Branch.Kind.RING, part.address(), 1), number);
                if (part.size() > 1) {
                    walk.add(part.groupsBefore(), number);
                }
            }
        }
        return walk;
    }
}
