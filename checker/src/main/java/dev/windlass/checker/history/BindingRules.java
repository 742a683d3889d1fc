package dev.windlass.checker.history;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The cluster's {@code --bind-kinds} and {@code --cap}.
 *
 * @param kinds the kinds of link that may bind, or an empty list for all
 * @param caps the cap for each prefix of ids
 */
public record BindingRules(List<String> kinds, Map<String, Integer> caps) {
    public static final BindingRules NONE = new BindingRules(List.of(), Map.of());

    private static final String ALL_OTHERS = "*";

    public boolean mayBind(String kind) {
        return kinds.isEmpty() || kinds.contains(kind);
    }

    /** Returns the cap of the longest prefix that an id has, or {@link Integer#MAX_VALUE} if it has no cap. */
    public int capOf(String id) {
        return caps.keySet().stream()
                .filter(prefix -> !prefix.equals(ALL_OTHERS) && id.startsWith(prefix))
                .max(Comparator.comparingInt(String::length))
                .map(caps::get)
                .orElse(caps.getOrDefault(ALL_OTHERS, Integer.MAX_VALUE));
    }

    /** Returns the options that give a cluster these rules. */
    public List<String> options() {
        return Stream.concat(
                        kinds.isEmpty() ? Stream.empty() : Stream.of("--bind-kinds=" + String.join(",", kinds)),
                        caps.entrySet().stream().map(cap -> "--cap=" + cap.getKey() + "=" + cap.getValue()))
                .toList();
    }
}
