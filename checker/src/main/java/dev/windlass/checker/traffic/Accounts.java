package dev.windlass.checker.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;

/** Maps the checker's dense account numbers to ids and back. The order of the ids is unrelated to the numbers. */
public final class Accounts {
    /** In place of a label: the account has not been seen. */
    public static final int NONE = -1;

    /** An id that the checker never sent. */
    public static final int FOREIGN = -2;

    static final String PREFIX = "card:";

    private static final long SCRAMBLE = 0x9E3779B97F4A7C15L;
    private static final long UNSCRAMBLE = BigInteger.valueOf(SCRAMBLE)
            .modInverse(BigInteger.ONE.shiftLeft(64))
            .longValue();

    /** Ids that careless code confuses, misorders or fails to escape. Each agrees with {@link #isText}. */
    private static final Map<Integer, String> AWKWARD = Map.ofEntries(
            Map.entry(1, "-1"),
            Map.entry(16, Long.toString(Long.MIN_VALUE)),
            Map.entry(32, Long.toString(Long.MAX_VALUE)),
            Map.entry(33, "7"),
            Map.entry(7, "007"),
            Map.entry(15, "+7"),
            Map.entry(23, "-0"),
            Map.entry(31, "9223372036854775808"),
            Map.entry(39, "Aa"),
            Map.entry(48, "BB"),
            Map.entry(49, "a,b"),
            Map.entry(50, "say \"a\""),
            Map.entry(51, "a/b?c=d&e+f%20"),
            Map.entry(52, "#1"),
            Map.entry(53, "é".repeat(64)),
            Map.entry(54, "～"),
            Map.entry(55, "😀"));

    private static final Map<String, Integer> AWKWARD_NUMBERS =
            AWKWARD.entrySet().stream().collect(Collectors.toMap(Map.Entry::getValue, Map.Entry::getKey));

    private Accounts() {}

    /** One account in eight has a text id, and so has all of every fourth ring, so that some labels are text. */
    static boolean isText(int account) {
        return (account & 0x30) == 0x30 || (account & 7) == 7;
    }

    /** The account itself if its id is an integer, and otherwise a near one whose id is. */
    static int withIntegerId(int account) {
        return isText(account) ? account & ~0x11 : account;
    }

    public static String id(int account) {
        String awkward = AWKWARD.get(account);
        if (awkward != null) {
            return awkward;
        }
        return isText(account) ? PREFIX + account : Long.toString(account * SCRAMBLE);
    }

    /** The account with exactly this id, or {@link #FOREIGN}. */
    public static int number(String id) {
        Integer awkward = AWKWARD_NUMBERS.get(id);
        if (awkward != null) {
            return awkward;
        }
        try {
            int account = id.startsWith(PREFIX)
                    ? Integer.parseInt(id.substring(PREFIX.length()))
                    : (int) (Long.parseLong(id) * UNSCRAMBLE);
            return account >= 0 && id(account).equals(id) ? account : FOREIGN;
        } catch (NumberFormatException e) {
            return FOREIGN;
        }
    }

    /** The account whose id comes first: integers by value, then all others by their bytes. */
    public static int smaller(int a, int b) {
        if (isText(a) != isText(b)) {
            return isText(a) ? b : a;
        }
        int order = isText(a)
                ? Arrays.compareUnsigned(id(a).getBytes(UTF_8), id(b).getBytes(UTF_8))
                : Long.compare(Long.parseLong(id(a)), Long.parseLong(id(b)));
        return order <= 0 ? a : b;
    }

    public static String describe(int account) {
        return switch (account) {
            case NONE -> "none";
            case FOREIGN -> "an id never sent";
            default -> id(account);
        };
    }
}
