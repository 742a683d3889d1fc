package dev.windlass.cli.remote;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.windlass.client.Batch;
import dev.windlass.client.Turn;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import java.net.HttpURLConnection;
import java.util.Collections;
import java.util.Comparator;
import java.util.regex.Pattern;

/** The windows to which any file may have added links. The cluster keeps them in the memo of a key that lasts. */
final class FileWindows {
    private static final String KEY = "file-windows";
    private static final Pattern STRETCH = Pattern.compile("(\\d+)-(\\d+)");

    /** So many fit into a memo. */
    private static final int MAX_STRETCHES = 100;

    private FileWindows() {}

    static RangeSet<Long> of(WindlassClient client) {
        return parse(client.turnOf(KEY));
    }

    /** Comes before any link is sent. */
    static void add(WindlassClient client, long first, long last) {
        Range<Long> added = Range.closedOpen(first, Math.max(first, Math.min(last, Long.MAX_VALUE - 1) + 1));
        while (true) {
            Turn turn = client.turnOf(KEY);
            RangeSet<Long> windows = parse(turn);
            if (added.isEmpty() || windows.encloses(added)) {
                return;
            }
            windows.add(added);
            tryToStore(client, new Turn(turn.number() + 1, format(windows)));
        }
    }

    /** Another run may take the turn first. */
    private static void tryToStore(WindlassClient client, Turn turn) {
        try {
            var _ = client.send(Batch.ofIntegers(KEY, new long[0]).inTurn(turn));
        } catch (WindlassException e) {
            if (e.status() != HttpURLConnection.HTTP_CONFLICT) {
                throw e;
            }
        }
    }

    private static RangeSet<Long> parse(Turn turn) {
        return TreeRangeSet.create(STRETCH.matcher(turn.memo())
                .results()
                .map(found -> Range.closedOpen(Long.valueOf(found.group(1)), Long.valueOf(found.group(2))))
                .toList());
    }

    private static String format(RangeSet<Long> windows) {
        if (windows.asRanges().size() > MAX_STRETCHES) {
            windows.add(Collections.min(
                    windows.complement().subRangeSet(windows.span()).asRanges(),
                    Comparator.comparingLong(gap -> gap.upperEndpoint() - gap.lowerEndpoint())));
        }
        return windows.asRanges().stream()
                .map(stretch -> stretch.lowerEndpoint() + "-" + stretch.upperEndpoint())
                .collect(joining(","));
    }
}
