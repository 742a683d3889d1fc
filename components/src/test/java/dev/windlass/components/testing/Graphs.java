package dev.windlass.components.testing;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Links for tests. */
public final class Graphs {
    private static final List<String> KINDS = List.of("", "", "card", "gerät");

    private Graphs() {}

    public static Link link(long src, long dst) {
        return link(AccountId.of(src), AccountId.of(dst));
    }

    public static Link link(AccountId src, AccountId dst) {
        return new Link(src, dst, 0, "");
    }

    /** Links each id to the next. */
    public static List<Link> chain(List<Long> ids) {
        return IntStream.range(1, ids.size())
                .mapToObj(index -> link(ids.get(index - 1), ids.get(index)))
                .toList();
    }

    /** Links a centre to the {@code leaves} ids that follow it. */
    public static List<Link> star(long centre, int leaves) {
        return LongStream.rangeClosed(1, leaves)
                .mapToObj(leaf -> link(centre, centre + leaf))
                .toList();
    }

    /** Returns windows that mix near links, far links, self-links, repeats, hubs, texts and kinds. Some are empty. */
    public static List<List<Link>> randomWindows(long seed, int windows) {
        Random random = new Random(seed);
        int accounts = 20 + random.nextInt(3_000);
        int textShare = random.nextInt(3);
        List<AccountId> ids = IntStream.range(0, accounts)
                .mapToObj(index -> random.nextInt(2) < textShare
                        ? AccountId.parse("card:" + random.nextInt())
                        : AccountId.of(random.nextLong()))
                .toList();
        List<List<Link>> result = new ArrayList<>();
        for (int window = 0; window < windows; window++) {
            int hub = random.nextInt(8) == 0 ? random.nextInt(accounts) : -1;
            int count = random.nextInt(6) == 0 ? 0 : random.nextInt(hub < 0 ? accounts / 4 : accounts / 2);
            List<Link> links = new ArrayList<>();
            for (int index = 0; index < count; index++) {
                int src = hub >= 0 && random.nextBoolean() ? hub : random.nextInt(accounts);
                int reach = src == hub || random.nextInt(10) == 0 ? accounts : 4;
                int dst = (src + random.nextInt(reach)) % accounts;
                String kind = KINDS.get(random.nextInt(KINDS.size()));
                links.add(new Link(ids.get(src), ids.get(dst), window * 60_000L + index, kind));
            }
            result.add(links);
        }
        return result;
    }
}
