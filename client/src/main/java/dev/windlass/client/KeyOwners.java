package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which node stores the batches of each idempotency key, as far as the nodes' replies have told. Any node takes any batch,
 * but a node that is not the owner has to forward it. So wrong knowledge costs only that hop, and the reply corrects it. One thread
 * at a time uses it.
 *
 * @param <N> a node
 */
final class KeyOwners<N> {
    static final String HEADER = "Windlass-Partitions";

    private static final Pattern NUMBERS = Pattern.compile("(?:[0-9]{1,6},){0,255}+[0-9]{1,6}/[1-9][0-9]{0,5}");

    private final Map<N, String> lastHeaders = new HashMap<>();
    private final Map<Integer, N> owners = new HashMap<>();
    private int partitions = 1;

    /**
     * Records which partitions a node owns, from a header of its reply: {@code 3,8,13/40} means partitions 3, 8 and 13 of 40. An
     * empty or malformed header means none.
     */
    void note(N node, String header) {
        if (header.equals(lastHeaders.get(node))) {
            return;
        }
        forget(node);
        lastHeaders.put(node, header);
        if (NUMBERS.matcher(header).matches()) {
            String[] numbers = header.split("[,/]", -1);
            partitions = Integer.parseInt(numbers[numbers.length - 1]);
            for (int place = 0; place < numbers.length - 1; place++) {
                // Forget the former owner's last header. If it gets the partition back, it sends the same header again,
                // which must not be skipped as unchanged.
                N former = owners.put(Integer.valueOf(numbers[place]), node);
                if (former != null) {
                    lastHeaders.remove(former);
                }
            }
        }
    }

    void forget(N node) {
        lastHeaders.remove(node);
        owners.values().removeIf(node::equals);
    }

    @Nullable
    N ownerOf(String key) {
        return owners.get(partitionOf(key, partitions));
    }

    /** Returns the nodes that own partitions, or none while the owner of some partition is not known. */
    Set<N> allOwners() {
        return owners.size() < partitions ? Set.of() : new HashSet<>(owners.values());
    }

    /**
     * Returns the partition of an idempotency key. This copies the nodes' hash, since the client shares no code with them. It is
     * part of their stored format, and never changes.
     */
    static int partitionOf(String key, int partitions) {
        ByteBuffer bytes = ByteBuffer.wrap(key.getBytes(UTF_8)).order(ByteOrder.LITTLE_ENDIAN);
        long hash = mix(bytes.remaining());
        while (bytes.remaining() >= Long.BYTES) {
            hash = mix(hash ^ bytes.getLong());
        }
        long tail = 0;
        while (bytes.hasRemaining()) {
            tail = tail << Byte.SIZE | Byte.toUnsignedLong(bytes.get());
        }
        return (int) (((mix(mix(hash ^ tail)) >>> Integer.SIZE) * partitions) >>> Integer.SIZE);
    }

    private static long mix(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }
}
