package dev.windlass.engine.released;

import com.google.protobuf.Descriptors.Descriptor;
import dev.windlass.engine.released.JournalRecords.BackupPage;
import dev.windlass.engine.released.JournalRecords.CutPart;
import dev.windlass.engine.released.JournalRecords.DeniedNote;
import dev.windlass.engine.released.JournalRecords.InputCheckpoint;
import dev.windlass.engine.released.JournalRecords.InputRecord;
import dev.windlass.engine.released.JournalRecords.StateRecord;
import dev.windlass.engine.released.JournalRecords.WindowChanges;
import dev.windlass.engine.released.MetadataRecords.Control1;
import dev.windlass.engine.released.MetadataRecords.Control2;
import dev.windlass.engine.released.MetadataRecords.DenyList;
import dev.windlass.engine.released.MetadataRecords.HistoryPage;
import dev.windlass.engine.released.MetadataRecords.Manifest;
import dev.windlass.engine.released.MetadataRecords.NodeList;
import dev.windlass.engine.released.MetadataRecords.Watchlists;
import dev.windlass.engine.schema.Binding;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Converts the records of one message from the versions in which they were released. */
public final class Released {
    /** For each message, the layouts of versions 1 and 2. Where they are the same, version 2 added packed rows. */
    private static final Map<String, List<Class<?>>> LAYOUTS = Map.ofEntries(
            Map.entry("Control", List.of(Control1.class, Control2.class)),
            Map.entry("HistoryPage", List.of(HistoryPage.class)),
            Map.entry("Manifest", List.of(Manifest.class)),
            Map.entry("NodeList", List.of(NodeList.class)),
            Map.entry("DenyList", List.of(DenyList.class)),
            Map.entry("Watchlists", List.of(Watchlists.class)),
            Map.entry("InputRecord", List.of(InputRecord.class, InputRecord.class)),
            Map.entry("DeniedNote", List.of(DeniedNote.class)),
            Map.entry("InputCheckpoint", List.of(InputCheckpoint.class)),
            Map.entry("StateRecord", List.of(StateRecord.class, StateRecord.class)),
            Map.entry("WindowChanges", List.of(WindowChanges.class, WindowChanges.class)),
            Map.entry("CutPart", List.of(CutPart.class, CutPart.class)),
            Map.entry("BackupPage", List.of(BackupPage.class)));

    private final Map<Class<?>, PositionalLayout> readers = new ConcurrentHashMap<>();
    private final Map<Class<?>, Binding<?>> writers = new ConcurrentHashMap<>();
    private final Descriptor message;

    /** An old record whose components do not match today's message, and which must be converted first. */
    interface Outdated {
        Record upgrade();
    }

    public Released(Descriptor message) {
        this.message = message;
    }

    /** Turns a version byte and a record into the bytes of the message, unless no such version was released. */
    public Optional<byte[]> convert(byte[] stored) {
        ByteBuffer in = ByteBuffer.wrap(stored).order(ByteOrder.LITTLE_ENDIAN);
        int version = in.get();
        List<Class<?>> layouts = LAYOUTS.getOrDefault(message.getName(), List.of());
        if (version < 1 || version > layouts.size()) {
            return Optional.empty();
        }
        Class<?> layout = layouts.get(version - 1);
        Object found = Objects.requireNonNull(
                readers.computeIfAbsent(layout, PositionalLayout::of).read(in));
        if (found instanceof Outdated outdated) {
            Record upgraded = outdated.upgrade();
            return Optional.of(write(upgraded.getClass(), upgraded));
        }
        return Optional.of(write(layout, found));
    }

    private byte[] write(Class<?> type, Object value) {
        return writers.computeIfAbsent(type, _ -> Binding.of(type, message))
                .measure(value)
                .toBytes(0);
    }
}
