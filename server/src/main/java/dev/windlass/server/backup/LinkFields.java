package dev.windlass.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.windlass.engine.KeyState;
import dev.windlass.engine.Turn;
import dev.windlass.server.backup.SavedTurns.Saved;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Saves in a backup which fields of {@code --link} a Kafka group has used for each partition, so that after a restore a source can
 * still recover the links that a mistyped field name made it skip. The source has stored that under idempotency keys:
 * {@code PREFIX PARTITION-parts-N} holds a partition's lists of fields in order, and {@code PREFIX parts-DIGEST} proves that the
 * group has seen all fields of one list in some record.
 *
 * <p>A backup has them under the name {@code PREFIX parts}, as {@code PARTITION:TURN:PROVEN:LIST;} for each list. That text is empty
 * if all lists are proven.
 */
record LinkFields(Function<String, KeyState> keys, String prefix) {
    private static final int PARTITIONS_AT_ONCE = 32;

    private record Listed(String partition, long turn, String fields) {}

    /** Returns the entry for a backup. If this cluster was itself restored, the lists that it has {@code inherited} come before its own. */
    Saved save(int partitions, SavedTurns inherited, long window) {
        String name = prefix + "parts";
        Stream<Listed> own = IntStream.range(0, partitions)
                .mapToObj(Integer::toString)
                .gather(Gatherers.mapConcurrent(PARTITIONS_AT_ONCE, this::listsOf))
                .flatMap(List::stream);
        List<String[]> earlier = Stream.of(inherited.turnOf(name).memo().split(";", -1))
                .map(word -> word.split(":", 4))
                .filter(fields -> fields.length == 4)
                .toList();
        Map<String, Boolean> proofs = new ConcurrentHashMap<>();
        earlier.stream()
                .filter(fields -> Boolean.parseBoolean(fields[2]))
                .forEach(fields -> proofs.put(fields[3], true));
        String memo = Stream.concat(
                        earlier.stream().map(fields -> new Listed(fields[0], Long.parseLong(fields[1]), fields[3])),
                        own)
                .map(list -> "%s:%d:%b:%s;"
                        .formatted(
                                list.partition(),
                                list.turn(),
                                proofs.computeIfAbsent(list.fields(), this::isProven),
                                list.fields()))
                .collect(joining());
        return new Saved(name, window, proofs.containsValue(false) ? memo : "");
    }

    private List<Listed> listsOf(String partition) {
        return Stream.iterate(0, index -> index + 1)
                .map(index -> turnOf(partition + "-parts-" + index))
                .takeWhile(list -> list.number() > 0)
                .map(list -> new Listed(partition, list.number(), list.memo()))
                .toList();
    }

    private boolean isProven(String fields) {
        return turnOf("parts-" + UUID.nameUUIDFromBytes(fields.getBytes(UTF_8))).number() > 0;
    }

    private Turn turnOf(String name) {
        return keys.apply(prefix + name).turn();
    }
}
