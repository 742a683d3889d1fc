package dev.windlass.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.client.WindowReader;
import dev.windlass.client.WindowReader.Merge;
import dev.windlass.client.WindowReader.Split;
import java.util.Iterator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/** A window's merges and then its splits, as the topic's readers get them. */
final class Changes implements Iterator<Changes.Change>, AutoCloseable {
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Change(byte[] key, byte[] value) {}

    private final WindowReader window;
    private final String startOfMerge;
    private final String startOfSplit;
    private final StringBuilder json = new StringBuilder();

    private Stream<Change> export;
    private Iterator<Change> rest;
    private boolean isAtSplits;

    Changes(WindowReader window) {
        this.window = window;
        startOfMerge = startOf("merge", window.summary().window()) + ",\"old_label\":";
        startOfSplit = startOf("split", window.summary().window()) + ",\"account\":";
        export = window.mergesBeforeSplits().map(this::of);
        rest = export.iterator();
    }

    static boolean isOf(long window, String change) {
        return Stream.of("merge", "split").anyMatch(type -> change.startsWith(startOf(type, window) + ","));
    }

    static byte[] endOf(long window) {
        return (startOf("end", window) + "}").getBytes(UTF_8);
    }

    @Override
    public boolean hasNext() {
        // Open the export of splits only after the last merge, since a node gives up on an export that stays unread.
        if (!rest.hasNext() && !isAtSplits) {
            isAtSplits = true;
            export.close();
            export = window.splits().map(this::of);
            rest = export.iterator();
        }
        return rest.hasNext();
    }

    @Override
    public Change next() {
        return rest.next();
    }

    private Change of(Merge merge) {
        begin(startOfMerge, merge.oldLabel(), merge.label());
        json.append(",\"size\":").append(merge.size());
        return finish(merge.oldLabel());
    }

    private Change of(Split split) {
        begin(startOfSplit, split.account(), split.label());
        return finish(split.account());
    }

    private static String startOf(String type, long window) {
        return "{\"type\":\"" + type + "\",\"window\":" + window;
    }

    private void begin(String start, String subject, @Nullable String label) {
        json.setLength(0);
        json.append(start);
        append(subject);
        json.append(",\"label\":");
        append(label);
    }

    private void append(@Nullable String text) {
        if (text == null) {
            json.append("null");
        } else {
            JsonStringEncoder.getInstance().quoteAsString(text, json.append('"'));
            json.append('"');
        }
    }

    private Change finish(String key) {
        return new Change(key.getBytes(UTF_8), json.append('}').toString().getBytes(UTF_8));
    }

    @Override
    public void close() {
        export.close();
    }
}
