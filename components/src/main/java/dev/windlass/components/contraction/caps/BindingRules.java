package dev.windlass.components.contraction.caps;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Dataflow;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.RowView;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.link.PercentEscapes;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The kinds of link that may bind, and the caps on how many neighbours an id may have. They are fixed when a cluster is created. */
public final class BindingRules {
    /** The job's parameter that {@code --bind-kinds} sets: the kinds, percent-encoded, with commas between them. */
    public static final String KINDS = "bind-kinds";

    /** The job's parameter that {@code --cap} sets: rules of the form {@code PREFIX=N}, percent-encoded, with commas between them. */
    public static final String CAPS = "caps";

    /** The prefix of a cap for all ids that match no other prefix. */
    public static final String ALL_OTHERS = "*";

    public static final int MAX_CAP = 10_000;
    public static final int MAX_RULES = 64;
    public static final int NO_CAP = -1;
    public static final BindingRules NONE = new BindingRules(List.of(), List.of());

    private final List<String> kinds;
    private final SortedMap<String, Integer> caps = new TreeMap<>();

    // The caps' prefixes, longest first, so that the first match is the most specific one.
    private final byte[][] prefixes;
    private final int[] capsOfPrefixes;

    private final int capOfOthers;
    private final boolean mayPrefixIntegers;

    /**
     * Parses the rules, and throws {@link IllegalArgumentException} for one that is not valid.
     *
     * @param kinds the kinds of link that may bind, or an empty list for all
     * @param capRules rules of the form {@code PREFIX=N}
     */
    public BindingRules(List<String> kinds, List<String> capRules) {
        this.kinds = kinds.stream().distinct().sorted().toList();
        this.kinds.forEach(LinkRows::kindOf);
        capRules.forEach(this::addCap);
        if (this.kinds.size() > MAX_RULES || caps.size() > MAX_RULES) {
            throw new IllegalArgumentException("A cluster takes at most " + MAX_RULES + " kinds, and as many caps");
        }
        List<Map.Entry<String, Integer>> longestFirst = caps.entrySet().stream()
                .filter(cap -> !cap.getKey().equals(ALL_OTHERS))
                .sorted(Comparator.comparingInt(cap -> -cap.getKey().length()))
                .toList();
        prefixes =
                longestFirst.stream().map(cap -> cap.getKey().getBytes(UTF_8)).toArray(byte[][]::new);
        capsOfPrefixes = longestFirst.stream().mapToInt(Map.Entry::getValue).toArray();
        capOfOthers = caps.getOrDefault(ALL_OTHERS, NO_CAP);
        mayPrefixIntegers =
                Arrays.stream(prefixes).anyMatch(prefix -> prefix[0] == '-' || Character.isDigit(prefix[0]));
    }

    public static BindingRules of(Dataflow flow) {
        return new BindingRules(
                listIn(flow.parameter(KINDS).orElse(null)),
                listIn(flow.parameter(CAPS).orElse(null)));
    }

    public static BindingRules of(Map<String, String> parameters) {
        return new BindingRules(listIn(parameters.get(KINDS)), listIn(parameters.get(CAPS)));
    }

    /** Returns the kinds that may bind, in order, or none if all may. */
    public List<String> kinds() {
        return kinds;
    }

    /** Returns each prefix's cap. */
    public SortedMap<String, Integer> caps() {
        return Collections.unmodifiableSortedMap(caps);
    }

    public boolean isRestricted() {
        return !kinds.isEmpty() || hasCaps();
    }

    public boolean hasCaps() {
        return !caps.isEmpty();
    }

    /** Stores the rules where {@link Binding} reads them, unless they are there already. Call it before a pass's first link. */
    public void store(LoopPhase phase, long windowMillis) {
        if (isRestricted() && !Binding.of(phase).isRestricted()) {
            Binding.store(phase, kinds.stream().map(LinkRows::kindOf).toList(), hasCaps(), windowMillis);
        }
    }

    /** Returns the cap of the id that is a row's key, or {@link #NO_CAP}. */
    public int capOf(RowView ids, int row) {
        if (ids.bytesLength(row) > 0) {
            return capOf(ids.bytes(), ids.bytesOffset(row), ids.bytesLength(row));
        }
        if (!mayPrefixIntegers) {
            return capOfOthers;
        }
        byte[] spelling = Long.toString(ids.get(row, 0)).getBytes(US_ASCII);
        return capOf(spelling, 0, spelling.length);
    }

    int largestCap() {
        return caps.values().stream().mapToInt(Integer::intValue).max().orElse(0);
    }

    private int capOf(byte[] bytes, int offset, int length) {
        for (int rule = 0; rule < prefixes.length; rule++) {
            if (prefixes[rule].length <= length && startsWith(bytes, offset, prefixes[rule])) {
                return capsOfPrefixes[rule];
            }
        }
        return capOfOthers;
    }

    /**
     * Tells whether the bytes at {@code offset} start with {@code prefix}. It runs for both ends of every link, and for so few bytes
     * a loop is quicker than {@link Arrays#equals}.
     */
    private static boolean startsWith(byte[] bytes, int offset, byte[] prefix) {
        int same = 0;
        while (same < prefix.length && prefix[same] == bytes[offset + same]) {
            same++;
        }
        return same == prefix.length;
    }

    /** Parses one rule {@code PREFIX=N}. It splits at the last equals sign, since the prefix may contain others. */
    private void addCap(String rule) {
        int sign = rule.lastIndexOf('=');
        String number = rule.substring(sign + 1);
        if (sign <= 0 || !number.matches("[0-9]{1,9}")) {
            throw new IllegalArgumentException("A cap must be PREFIX=N, as in device:=10, and not '" + rule + "'");
        }
        String prefix = rule.substring(0, sign);
        AccountId.parse(prefix);
        int cap = Integer.parseInt(number);
        if (cap > MAX_CAP) {
            throw new IllegalArgumentException("A cap must be from 0 to " + MAX_CAP + ", and not " + cap);
        }
        if (caps.getOrDefault(prefix, cap) != cap) {
            throw new IllegalArgumentException("The prefix '" + prefix + "' has two caps");
        }
        caps.put(prefix, cap);
    }

    private static List<String> listIn(@Nullable String parameter) {
        return parameter == null
                ? List.of()
                : Arrays.stream(parameter.split(",", -1))
                        .map(PercentEscapes::decode)
                        .toList();
    }
}
