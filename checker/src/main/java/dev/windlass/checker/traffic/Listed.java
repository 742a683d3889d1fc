package dev.windlass.checker.traffic;

import java.util.List;
import java.util.stream.IntStream;

/** The accounts that the checker watches, and the groups of accounts that it denies in turn. */
public final class Listed {
    /** A prime, so that each group has accounts of every kind. */
    public static final int GROUPS = 997;

    /** The first ones, with the hubs and the awkward ids, and then ever fewer, so that some are new in any window. */
    public static final List<Integer> WATCHED = IntStream.iterate(
                    0, account -> account < 100_000_000, account -> account + 1 + account / 64)
            .boxed()
            .toList();

    private static final int GROUP_SIZE = 500;

    /** Three digits match about one integer id in two thousand. */
    private static final int FIRST_PREFIX = 100;

    private Listed() {}

    public static List<Integer> group(int group) {
        return IntStream.range(0, GROUP_SIZE)
                .mapToObj(index -> index * GROUPS + group)
                .toList();
    }

    /** The prefixes that are denied together with a group: one of integer ids, and one of text ids. */
    public static List<String> prefixes(int group) {
        String digits = Integer.toString(FIRST_PREFIX + group);
        return List.of(digits, Accounts.PREFIX + digits);
    }

    /** Returns an account's group, or {@link Accounts#NONE}. */
    public static int groupOf(int account) {
        return account < GROUPS * GROUP_SIZE ? account % GROUPS : Accounts.NONE;
    }
}
