package dev.windlass.service.lists;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;

/** Finds the shortest of some prefixes that an id starts with, in a trie of their bytes. It never changes. */
final class Prefixes {
    static final int NONE = -1;

    /** The sign and the 19 digits of the smallest long. */
    static final int MAX_INTEGER_BYTES = 20;

    private static final int ROOT = 0;

    /** From a node and a byte to the next node, or to the complement of the number of the prefix that ends there. */
    private final Int2IntOpenHashMap edges = new Int2IntOpenHashMap();

    /** The root's edges again. Most ids end here. */
    private final int[] firstEdges = new int[256];

    private final boolean matchesIntegers;

    Prefixes(List<String> prefixes) {
        for (int number = 0; number < prefixes.size(); number++) {
            add(prefixes.get(number).getBytes(UTF_8), number);
        }
        for (int b = 0; b < firstEdges.length; b++) {
            firstEdges[b] = edges.get(edge(ROOT, (byte) b));
        }
        matchesIntegers = prefixes.stream().anyMatch(prefix -> prefix.matches("-?[0-9]*"));
    }

    /** Returns the number of the prefix, or {@link #NONE}. */
    int find(byte[] id, int offset, int length) {
        int node = firstEdges[Byte.toUnsignedInt(id[offset])];
        for (int at = offset + 1; node > ROOT && at < offset + length; at++) {
            node = edges.get(edge(node, id[at]));
        }
        return node < ROOT ? ~node : NONE;
    }

    /** An integer is matched by its decimal spelling, so 4111 denies a card whose number starts so. */
    int find(long id, byte[] scratch) {
        if (!matchesIntegers) {
            return NONE;
        }
        int start = MAX_INTEGER_BYTES;
        long rest = id;
        do {
            scratch[--start] = (byte) ('0' + Math.abs(rest % 10));
            rest /= 10;
        } while (rest != 0);
        if (id < 0) {
            scratch[--start] = '-';
        }
        return find(scratch, start, MAX_INTEGER_BYTES - start);
    }

    private void add(byte[] prefix, int number) {
        int node = ROOT;
        for (int at = 0; at < prefix.length - 1 && node >= ROOT; at++) {
            int fresh = edges.size() + 1;
            edges.putIfAbsent(edge(node, prefix[at]), fresh);
            node = edges.get(edge(node, prefix[at]));
        }
        // Unless a shorter prefix has ended on the way, this one cuts off any longer ones.
        if (node >= ROOT) {
            edges.put(edge(node, prefix[prefix.length - 1]), ~number);
        }
    }

    private static int edge(int node, byte b) {
        return node << Byte.SIZE | Byte.toUnsignedInt(b);
    }
}
