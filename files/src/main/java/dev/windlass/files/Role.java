package dev.windlass.files;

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
    /** What goes with a date in another column. It has the same names as a time, so it is known by its values. */
    TIME_OF_DAY("(?!)"),
    KIND("(link|edge)?(kind|type)|relation|relationship"),
    WEIGHT("weight|w|cost|distance|length"),
    /** What a row of a feed of changes does. */
    OP("op");

    /** Every name of {@link #SRC} holds one of these words. */
    static final String SOURCES = "src|source|from|sender|payer|origin|orig|nameorig|debtor";

    private static final String NOUN = "(account|acct|user|customer|client|node|vertex|entity|party|address|addr)";

    /** A name that says that a column holds accounts, but not which end of the link they are. */
    private static final Pattern ACCOUNT = Pattern.compile("id[12ab]|u|v|(start|end)id.*|(" + NOUN
            + "|device|card|merchant|person|email|phone|ip|left|right)(id|name|number|no)?[12ab]?(id)?");

    /** Two names, with a space between them, that differ only in a mark of their side. */
    private static final Pattern PAIR = Pattern.compile("(.{0,40})[abilux](id|) \\1[bcjrvy]\\2"
            + "|(.{0,40})([012]|left|src|source|from|startid)(.{0,40}) \\3([123]|right|dst|dest|destination|target|to"
            + "|endid)\\5");

    private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");

    private final Pattern names;

    Role(String names) {
        this.names = Pattern.compile(names);
    }

    String word() {
        return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    String option() {
        return "--" + word().replace(' ', '-');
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

    /** Tells whether two names are those of a link's ends, or differ only as user1 and user2 or id_l and id_r do. */
    static boolean areOneKind(String src, String dst) {
        Stream<String> eitherWay = Stream.of(plain(src) + " " + plain(dst), plain(dst) + " " + plain(src));
        return src.equals(dst) || namesBothEnds(List.of(src, dst)) || eitherWay.anyMatch(PAIR.asMatchPredicate());
    }

    static List<Integer> columnsNamed(String name, List<String> header) {
        return matching(Pattern.compile(Pattern.quote(plain(name))), header);
    }

    static List<Integer> accountColumnsIn(List<String> header) {
        return matching(ACCOUNT, header);
    }

    static String plain(String name) {
        return PUNCTUATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
    }

    private static List<Integer> matching(Pattern pattern, List<String> header) {
        return IntStream.range(0, header.size())
                .filter(column -> pattern.matcher(plain(header.get(column))).matches())
                .boxed()
                .toList();
    }
}
