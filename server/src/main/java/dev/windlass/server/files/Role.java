package dev.windlass.server.files;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a column holds, and the names that people give it. Names are compared by their letters and digits alone. */
enum Role {
    SRC("(" + Role.SOURCES + ")" + Role.NOUN + "?(id|name|number|no)?|" + Role.NOUN + "(id)?(src|source|from)(id)?"),
    DST("(dst|dest|destination|target|tgt|to|receiver|recipient|payee|beneficiary|namedest|creditor)" + Role.NOUN
            + "?(id|name|number|no)?|" + Role.NOUN + "(id)?(dst|dest|target|to)(id)?"),
    TIME("(event|unix|epoch|txn?|transaction|created|creation)?(time|timestamp|ts|datetime|date|epoch|unixtime)"
            + "(utc|s|secs?|seconds|ms|millis|milliseconds|us|micros|ns|nanos)?"
            + "|t|when|created|(created|occurred|sent|seen)(at|on)"),
    KIND("(link|edge)?(kind|type)|relation|relationship"),
    WEIGHT("weight|w|cost|distance|length"),
    /** What a row of a feed of changes does. */
    OP("op");

    /** Every name of {@link #SRC} holds one of these words. */
    static final String SOURCES = "src|source|from|sender|payer|origin|orig|nameorig|debtor";

    private static final String NOUN = "(account|acct|user|customer|client|node|vertex|entity|party|address|addr)";

    /** A name that says that a column holds accounts, but not which end of the link they are. */
    private static final Pattern ACCOUNT = Pattern.compile("(" + NOUN
            + "|device|card|merchant|person|email|phone|ip|left|right)(id|name|number|no)?[12ab]?(id)?|id[12ab]");

    private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");

    private final Pattern names;

    Role(String names) {
        this.names = Pattern.compile(names);
    }

    String word() {
        return name().toLowerCase(Locale.ROOT);
    }

    boolean isCalled(String name) {
        return names.matcher(plain(name)).matches();
    }

    /** Returns the columns that could have this role. One with the role's own name shuts out the others. */
    List<Integer> columnsIn(List<String> header) {
        List<Integer> exact = columnsNamed(word(), header);
        return exact.isEmpty() ? matching(names, header) : exact;
    }

    static boolean isAnyCalled(String name) {
        return Stream.of(values()).anyMatch(role -> role.isCalled(name));
    }

    static boolean namesBothEnds(List<String> cells) {
        return cells.stream().anyMatch(SRC::isCalled) && cells.stream().anyMatch(DST::isCalled);
    }

    /** Tells whether two names are those of a link's ends, or differ only as user1 and user2 or src_ip and dst_ip do. */
    static boolean areOneKind(String src, String dst) {
        return namesBothEnds(List.of(src, dst))
                || plain(src)
                        .replaceAll("src|source|from|[1a](?=(id)?$)", "")
                        .equals(plain(dst).replaceAll("dst|destination|dest|target|^to|to$|[2b](?=(id)?$)", ""));
    }

    static List<Integer> columnsNamed(String name, List<String> header) {
        return matching(Pattern.compile(Pattern.quote(plain(name))), header);
    }

    static List<Integer> accountColumnsIn(List<String> header) {
        return matching(ACCOUNT, header);
    }

    private static String plain(String name) {
        return PUNCTUATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
    }

    private static List<Integer> matching(Pattern pattern, List<String> header) {
        return IntStream.range(0, header.size())
                .filter(column -> pattern.matcher(plain(header.get(column))).matches())
                .boxed()
                .toList();
    }
}
