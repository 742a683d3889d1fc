package dev.windlass.files;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a column's name says about whether it holds accounts. A name that is in none of these lists says nothing, so
 * its column may hold them.
 */
final class AccountNames {
    private static final String PARTIES =
            "account|acct|user|customer|cust|client|member|person|party|entity|node|vertex";
    private static final String THINGS = "device|card|merchant|email|phone|wallet|cookie";

    private static final Pattern OF_ACCOUNTS =
            Pattern.compile(".*(" + PARTIES + "|" + THINGS + "|iban|addr|buyer|seller).*|(.* )?ip( .*)?");

    /**
     * Matches the name of a column that describes a link, such as its amount, and so is never one of its ends. It goes by the name's
     * last word.
     */
    private static final Pattern ATTRIBUTE = Pattern.compile(".*(amount|balance|currency|country|status|memo|comment)s?"
            + "|(.* )?(amt|value|price|sum|total|fee|count|qty|quantity|score|rating|probability|ccy|channel|category"
            + "|type|flag|note|description|port|duration|age|dob|date|time|timestamp|ts|at|zone|timezone)s?");

    /** Matches the name of a column that holds a row's own id or number. */
    private static final Pattern OF_ROWS = Pattern.compile(
            "(txn?|trans|transaction|payment|transfer|event|row|record|edge|link|unnamed|index( level)?|ref|reference)? ?"
                    + "(id|no|number|key|hash|ref|[0-9])?");

    /** Names of an end that are as usual for a channel, a label, a place, or the name of an account's holder. */
    private static final Pattern VAGUE =
            Pattern.compile("(src|source|from|origin|orig|dst|dest|destination|target|tgt|to)( ?id)?|.*name");

    private static final Pattern LONG_SIDE =
            Pattern.compile("source|src|sender|payer|origin|orig|debtor|buyer|destination"
                    + "|dest|dst|target|receiver|recipient|payee|beneficiary|creditor|seller|counterparty");
    private static final Pattern SHORT_SIDE = Pattern.compile("from|to|left|right|start|end|other|[abijlruvxy012]");

    /**
     * Matches the name of a column that says where an id is from, such as a tenant. An id is unique within such a scope, but maybe
     * not outside it.
     */
    private static final Pattern SCOPE = Pattern.compile("((data ?set|data|source|origin|system|table|file|db|database"
            + "|schema|namespace|tenant|bank|branch|sort|routing|issuer|provider|chain|type|kind|class) ?)+"
            + "(id|name|code|no|number)?");

    private static final Pattern BETWEEN_WORDS =
            Pattern.compile("[^\\p{L}\\p{N}]+|(?<=\\p{Ll})(?=\\p{Lu})|(?<=\\p{L})(?=\\p{N})");

    private AccountNames() {}

    static boolean suggestsAccounts(String name) {
        return OF_ACCOUNTS.matcher(spaced(name)).matches();
    }

    static boolean isOfAnAttribute(String name) {
        return ATTRIBUTE.matcher(spaced(name)).matches();
    }

    static boolean isOfRows(String name) {
        return OF_ROWS.matcher(spaced(name)).matches();
    }

    static boolean isVague(String name) {
        return VAGUE.matcher(spaced(name)).matches();
    }

    /** Returns what is left of a name without the mark of its side, which the two names of a pair have in common. */
    static String stem(String name) {
        return wordsOf(name).stream()
                .filter(SHORT_SIDE.asMatchPredicate().negate())
                .map(word -> LONG_SIDE.matcher(word).replaceFirst(""))
                .collect(joining());
    }

    /**
     * Returns the kind of id under a name, which is empty for accounts of no stated kind.
     *
     * @param paired whether the link's other end has the same name, apart from its side
     */
    static String kindUnder(String name, boolean paired) {
        if (!paired) {
            return Role.plain(name).replaceFirst("(?<=.)(id|no|number)$", "");
        }
        return wordsOf(name).stream()
                .filter(word -> word.matches(THINGS + "|ip"))
                .findFirst()
                .orElse("");
    }

    /** Tells whether a kind may be what another file calls just src and dst, as a customer may and a card may not. */
    static boolean isOfParties(String kind) {
        return kind.matches(PARTIES + "|sender|receiver|payer|payee");
    }

    /** Tells whether a kind names a party only by its part in the link, and so is no kind of its own. */
    static boolean isOfARole(String kind) {
        return kind.matches(
                Role.SOURCES + "|dst|dest|destination|target|to|receiver|recipient|payee|beneficiary|creditor"
                        + "|counterparty|friend|follower|followee|referrer|sponsor|inviter|invitee");
    }

    private static boolean isOfThings(String kind) {
        return kind.matches("(" + THINGS + "|terminal|session).*|ip(address)?");
    }

    /** Tells whether two kinds cannot be the same, as a device is neither a customer nor a card. */
    static boolean arePlainlyTwo(String kind, String other) {
        Predicate<String> thing = AccountNames::isOfThings;
        return Stream.of(kind, other).anyMatch(thing)
                && Stream.of(kind, other).allMatch(thing.or(AccountNames::isOfParties));
    }

    /** Tells whether a name is that of the type of an end, as from_type is beside from_id, and type1 beside node1. */
    static boolean isOfTheTypeOf(String name, String end) {
        String stem = Role.plain(end).replaceFirst("id$", "");
        String side = stem.replaceFirst("^(node|vertex|entity|id)", "");
        String rest = Role.plain(name).replaceFirst("(node|vertex|entity|id)?(type|kind|label)", "");
        return !stem.isEmpty()
                && !rest.equals(Role.plain(name))
                && (rest.equals(stem) || rest.equals(Role.plain(end)) || (!side.isEmpty() && rest.equals(side)));
    }

    /**
     * Returns what a name says apart from the side of an end, if it has that side: "bank" for from_bank beside
     * from_account, and "source dataset" for source_dataset_l beside unique_id_l.
     */
    static Optional<String> topicOf(String name, String end, String otherEnd) {
        List<String> words = new ArrayList<>(wordsOf(name));
        for (String side : wordsOf(end)) {
            if (!wordsOf(otherEnd).contains(side)) {
                Optional<String> same = words.stream()
                        .filter(word -> word.equals(side)
                                || Stream.of(Role.SRC, Role.DST)
                                        .anyMatch(role -> role.isCalled(word) && role.isCalled(side)))
                        .min(Comparator.comparing(word -> !word.equals(side)));
                if (same.isPresent()) {
                    words.remove(same.orElseThrow());
                    return Optional.of(String.join(" ", words));
                }
            }
        }
        return Optional.empty();
    }

    static boolean isOfAScope(String topic) {
        return SCOPE.matcher(topic).matches();
    }

    private static String spaced(String name) {
        return String.join(" ", wordsOf(name));
    }

    private static List<String> wordsOf(String name) {
        return BETWEEN_WORDS
                .splitAsStream(name)
                .flatMap(word -> word.isEmpty() ? Stream.empty() : Stream.of(word.toLowerCase(Locale.ROOT)))
                .toList();
    }
}
