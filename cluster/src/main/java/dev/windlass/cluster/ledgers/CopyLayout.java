package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.NodeList;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.platform.Zones;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Where copies belong while all nodes are well. Every node derives the same from the list of nodes and their zones.
 *
 * @param keepers the nodes that are meant to get copies: no retiring ones, and in a large cluster no voters
 * @param zones the keepers by zone; empty until most have one
 */
record CopyLayout(Set<Integer> keepers, Map<String, List<Integer>> zones, CopyGroups groups) {
    static CopyLayout of(NodeList list, Zones named, int copies) {
        Set<Integer> members = list.nodes(NodeList.State.MEMBER);
        int sparedVoters = members.size() >= Tuning.SPARE_VOTERS_FROM_NODES
                ? list.electorate().voters().size()
                : 0;
        List<Integer> keepers = members.stream()
                .filter(node -> node >= sparedVoters)
                .sorted(Comparator.<Integer, String>comparing(
                                node -> list.addressOf(node).host())
                        .thenComparing(node -> node))
                .toList();
        Zones inEffect = named.inEffectAmong(keepers);
        Map<String, List<Integer>> zones = inEffect.group(keepers);
        Function<Integer, String> domainOf = zones.size() > 1
                ? node -> inEffect.of(node).orElse("")
                : node -> list.addressOf(node).host();
        Map<String, List<Integer>> domains =
                keepers.stream().collect(Collectors.groupingBy(domainOf, LinkedHashMap::new, Collectors.toList()));
        return new CopyLayout(Set.copyOf(keepers), zones, new CopyGroups(List.copyOf(domains.values()), copies));
    }

    /** Returns the zones in which none of these nodes is. */
    List<String> zonesWithout(Collection<Integer> holders, Zones named) {
        return zones.keySet().stream()
                .filter(zone -> holders.stream()
                        .noneMatch(
                                holder -> named.of(holder).filter(zone::equals).isPresent()))
                .toList();
    }
}
