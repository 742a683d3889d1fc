package dev.windlass.server.node;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.nio.file.Path;
import java.util.NoSuchElementException;

/**
 * Changes flags of the running JVM that it reads anew for each decision, but offers no call for. It finds them as debuggers do, by the tables
 * in which HotSpot describes its own structures. On a JVM without those, it throws before it has written anything.
 */
@SuppressWarnings("restricted") // The launcher allows native access.
final class JvmFlags {
    private final MemorySegment memory = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private final SymbolLookup jvm = SymbolLookup.libraryLookup(
            Path.of(System.getProperty("java.home"), "lib", "server", System.mapLibraryName("jvm")), Arena.global());

    private final long first = longAt(addressOf("flags"));
    private final long count = longAt(addressOf("numFlags"));
    private final long flagBytes = sizeOfFlag();
    private final long nameOffset = offsetOf("_name");
    private final long valueOffset = offsetOf("_addr");

    /** Sets a flag of 64 bits, unless it has another value than expected. */
    void replace(String name, long expected, long wanted) {
        for (long flag = first; flag < first + count * flagBytes; flag += flagBytes) {
            if (textAt(flag + nameOffset).equals(name)) {
                long value = longAt(flag + valueOffset);
                if (longAt(value) == expected) {
                    memory.set(JAVA_LONG, value, wanted);
                }
                return;
            }
        }
        throw new NoSuchElementException("The JVM has no flag " + name);
    }

    private long addressOf(String staticField) {
        return longAt(entryOf(staticField) + exported("StructEntryAddressOffset"));
    }

    private long offsetOf(String field) {
        return longAt(entryOf(field) + exported("StructEntryOffsetOffset"));
    }

    private long entryOf(String field) {
        long entry = nextAboutFlags("Struct", exported("Structs"));
        while (!textAt(entry + exported("StructEntryFieldNameOffset")).equals(field)) {
            entry = nextAboutFlags("Struct", entry + exported("StructEntryArrayStride"));
        }
        return entry;
    }

    private long sizeOfFlag() {
        return longAt(nextAboutFlags("Type", exported("Types")) + exported("TypeEntrySizeOffset"));
    }

    /** A table ends with an entry that names no type. */
    private long nextAboutFlags(String table, long from) {
        long typeOffset = exported(table + "EntryTypeNameOffset");
        long stride = exported(table + "EntryArrayStride");
        for (long entry = from; longAt(entry + typeOffset) != 0; entry += stride) {
            if (textAt(entry + typeOffset).equals("JVMFlag")) {
                return entry;
            }
        }
        throw new NoSuchElementException("The JVM does not describe its flags");
    }

    private long exported(String name) {
        return longAt(jvm.findOrThrow("gHotSpotVM" + name).address());
    }

    private long longAt(long address) {
        return memory.get(JAVA_LONG, address);
    }

    private String textAt(long addressOfPointer) {
        long text = longAt(addressOfPointer);
        StringBuilder read = new StringBuilder();
        // The JDK's own way reads whole words, which may reach past the last page that is mapped.
        for (long at = text; text != 0 && memory.get(JAVA_BYTE, at) != 0; at++) {
            read.append((char) memory.get(JAVA_BYTE, at));
        }
        return read.toString();
    }
}
