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
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * Corrects the merges in a ring's history for retractions, since the rings that they brought in may have lost accounts.
 */
final class Remnants {
    /** The most members that are counted for one correction. That takes some tens of milliseconds. */
    private static final int MAX_COUNTED = 32_768;

    private final PublishedWindow window;
    private final ComponentsReader labels;
    private final Root ring;
    private final List<Parts.Part> parts = new ArrayList<>();
    private final List<Long> linkEnds = new ArrayList<>();
    private final List<RingReader.Merge> merges = new ArrayList<>();

    Remnants(PublishedWindow window, ComponentsReader labels, Root ring) {
        this.window = window;
        this.labels = labels;
        this.ring = ring;
    }

    /** Adds one merge, with the part that it brought in. {@code linkEnd} is the address of the joining link's account in that part. */
    void add(Parts.Part part, long linkEnd, RingReader.Merge merge) {
        parts.add(part);
        linkEnds.add(linkEnd);
        merges.add(merge);
    }

    List<RingReader.Merge> merges() {
        return merges;
    }

    /**
     * Updates each part's size and label to what retractions have left of it, and tells whether any may have changed. A part that is
     * too large to count gets no size. It keeps its label unless that has left the ring, and is then named by its account in the
     * joining link.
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
        for (int part = 0; part < parts.size(); part++) {
            RingReader.Merge merge = merges.get(part);
            merges.set(
                    part,
                    sizes[part] > 0
                            ? new RingReader.Merge(merge.window(), smallest[part], sizes[part], merge.link())
                            : new RingReader.Merge(merge.window(), merge.label(), null, merge.link()));
        }
        replaceLabelsThatHaveLeft(IntStream.range(0, parts.size())
                .filter(part -> sizes[part] == 0)
                .boxed()
                .toList());
        return !merges.equals(before);
    }

    private void replaceLabelsThatHaveLeft(List<Integer> uncounted) {
        if (uncounted.isEmpty()) {
            return;
        }
        Labels now = labels.lookup(AccountIds.of(
                uncounted.stream().map(part -> merges.get(part).label()).toArray(AccountId[]::new)));
        Map<Long, AccountId> ends =
                HookReads.idsAt(window, uncounted.stream().map(linkEnds::get).toList());
        for (int index = 0; index < uncounted.size(); index++) {
            if (parts.get(uncounted.get(index)).labelHasLeft()
                    || now.sizes()[index] == 0
                    || !now.labels().get(index).equals(ring.label())) {
                int part = uncounted.get(index);
                RingReader.Merge merge = merges.get(part);
                AccountId end = Objects.requireNonNull(ends.get(linkEnds.get(part)));
                merges.set(part, new RingReader.Merge(merge.window(), end, null, merge.link()));
            }
        }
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
