package dev.windlass.cli.remote.ingest.sending;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.windlass.api.Rows;
import dev.windlass.cli.remote.ingest.sending.FileBatches.Cut;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.files.FileLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The links that are set aside from one batch because only {@code --allow-id} or {@code --literal-ids} accepts one
 * of their ids. They are grouped by that id, so allowing one more id changes no other id's batch.
 */
final class AllowedIdLinks {
    /** The most links that are set aside. They wait in memory, and keep their windows open. */
    static final int MOST = 1 << 18;

    /**
     * The most groups that the links are divided into. It bounds the number of requests if each link has a doubtful
     * id of its own.
     */
    private static final int GROUPS = 4_093;

    private static final class Part {
        final Rows links = new Rows(FileLinks.WIDTH);
        long lastWindow;
    }

    private final Map<Integer, List<Part>> groups = new TreeMap<>();

    void add(Rows one, long window) {
        Link link = Link.FORMAT.read(one, 0);
        List<String> doubtful = Stream.of(LinkEnd.SRC, LinkEnd.DST)
                .filter(end -> FileLinks.isVouchedFor(one, 0, end))
                .map(end -> (end == LinkEnd.SRC ? link.src() : link.dst()).toString())
                .toList();
        List<Part> parts = groups.computeIfAbsent(Math.floorMod(doubtful.hashCode(), GROUPS), _ -> new ArrayList<>());
        if (parts.isEmpty() || parts.getLast().links.size() == FileBatches.MAX_WINDOWS) {
            parts.add(new Part());
        }
        parts.getLast().links.addCopy(one, 0);
        parts.getLast().lastWindow = window;
    }

    /**
     * Returns the batches of these links, given the key and the first window of the batch that they were set aside
     * from.
     */
    List<Cut> cuts(String key, long firstWindow) {
        List<Cut> cuts = new ArrayList<>();
        for (List<Part> parts : groups.values()) {
            for (int number = 0; number < parts.size(); number++) {
                Part part = parts.get(number);
                cuts.add(new Cut(keyOf(key + "-" + number, part.links), part.links, firstWindow, part.lastWindow));
            }
        }
        return cuts;
    }

    static String keyOf(String start, Rows links) {
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        for (int row = 0; row < links.size(); row++) {
            hash.putLong(KnownLinks.hashOf(links, row)).putLong(LinkEnd.SRC.key(links, row));
        }
        return start + "-" + Long.toHexString(hash.getAsLong());
    }
}
