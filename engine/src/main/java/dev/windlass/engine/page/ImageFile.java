package dev.windlass.engine.page;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import dev.windlass.api.Rows;
import dev.windlass.engine.platform.Folder;
import dev.windlass.engine.wire.Checksummed;
import dev.windlass.engine.wire.StoredFormat;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * An <em>image</em>: a snapshot of a partition's state on the local disk. It is a file of <em>pieces</em>, each a
 * packed batch of rows, which are read back in the same order. After them comes an index with the length and the
 * checksum of each, and last the index's length.
 */
public final class ImageFile {
    /**
     * The format of the index. Its version also covers the layout of spilled pages, and a file of any other version is
     * ignored.
     */
    private static final StoredFormat<Index> INDEX = new StoredFormat<>("image", Index.class, "ImageIndex", 11);

    /** The largest index, which is enough for the checksums of 500 GB. */
    private static final int MAX_INDEX_BYTES = 32 << 20;

    private ImageFile() {}

    private record Index(int pageBytes, String byteOrder, byte[] description, int[] pieceBytes, int[] pieceChecksums) {}

    /** An image whose pieces have been named, and are made only as they are written. */
    public static final class Draft {
        private final int pageBytes;
        private final Object guard;
        private final Runnable requireValid;
        private final List<Supplier<Rows>> pieces = new ArrayList<>();
        private final Set<String> filesToSync = new LinkedHashSet<>();
        private final List<Integer> lengths = new ArrayList<>();
        private final List<Integer> checksums = new ArrayList<>();
        private long position;

        /** Each piece is made while holding the monitor of {@code guard}, and after {@code requireValid} has passed. */
        public Draft(PagePool pool, Object guard, Runnable requireValid) {
            this.pageBytes = pool.pageBytes();
            this.guard = guard;
            this.requireValid = requireValid;
        }

        /**
         * Returns how many rows make a good piece: few enough for the processor's cache, and quick enough to make that
         * a superstep can wait for one.
         */
        public int pieceRows() {
            return pageBytes / Long.BYTES;
        }

        public void add(Supplier<Rows> piece) {
            pieces.add(piece);
        }

        /** Adds the pieces for that many rows. {@code read} is given the start and the end of each. */
        public void addRows(int rows, BiFunction<Integer, Integer, Rows> read) {
            for (int start = 0; start < rows; start += pieceRows()) {
                int from = start;
                add(() -> read.apply(from, Math.min(rows, from + pieceRows())));
            }
        }

        /** Names files that the image refers to, which are synced before it is finished. */
        public void syncFirst(Collection<String> names) {
            filesToSync.addAll(names);
        }

        /** Writes about that many further bytes, and tells whether any are left. */
        public boolean writeSome(Folder.File file, long bytes) {
            for (long limit = position + bytes; position < limit && lengths.size() < pieces.size(); ) {
                writePiece(file);
            }
            return lengths.size() < pieces.size();
        }

        /** Ends the file, once all pieces are written, and syncs it. {@code description} is the caller's own. */
        public void finish(Folder folder, Folder.File file, byte[] description) {
            for (String name : filesToSync) {
                try (Folder.File referred = folder.open(name)) {
                    referred.sync();
                }
            }
            byte[] index = Checksummed.of(INDEX.encode(new Index(
                    pageBytes, ByteOrder.nativeOrder().toString(), description, toArray(lengths), toArray(checksums))));
            MemorySegment length = MemorySegment.ofArray(new byte[Integer.BYTES]);
            length.set(JAVA_INT_UNALIGNED, 0, index.length);
            file.write(position, MemorySegment.ofArray(index));
            file.write(position + index.length, length);
            file.sync();
        }

        private void writePiece(Folder.File file) {
            Rows rows;
            synchronized (guard) {
                requireValid.run();
                rows = pieces.get(lengths.size()).get();
            }
            ByteBuffer packed =
                    ByteBuffer.allocate(Math.toIntExact(rows.maxPackedBytes())).order(ByteOrder.nativeOrder());
            rows.writePackedTo(packed);
            int length = packed.position();
            file.write(position, MemorySegment.ofArray(packed.array()).asSlice(0, length));
            lengths.add(length);
            checksums.add(Checksums.of(packed.array(), 0, length));
            position += length;
        }

        private static int[] toArray(List<Integer> numbers) {
            return numbers.stream().mapToInt(Integer::intValue).toArray();
        }
    }

    /** Reads an image's pieces, in the order in which they were added. */
    public static final class Reader {
        private final Folder.File file;
        private final Index index;
        private byte[] buffer = {};
        private int piece;
        private long position;

        private Reader(Folder.File file, Index index) {
            this.file = file;
            this.index = index;
        }

        /** Returns nothing unless the file ends in a sound index, for pages like this pool's. */
        public static Optional<Reader> open(Folder.File file, PagePool pool) {
            return indexOf(file)
                    .flatMap(Checksummed::contentOf)
                    .filter(INDEX::isCurrent)
                    .map(INDEX::decode)
                    .filter(index -> index.pageBytes() == pool.pageBytes()
                            && index.byteOrder().equals(ByteOrder.nativeOrder().toString()))
                    .map(index -> new Reader(file, index));
        }

        public byte[] description() {
            return index.description();
        }

        /**
         * Returns the next piece.
         *
         * @throws DamagedCopy if the file does not hold what was written
         * @throws UncheckedIOException if it cannot be read
         */
        public Rows next() {
            if (piece == index.pieceBytes().length) {
                throw new DamagedCopy("The local image has too few pieces");
            }
            int length = index.pieceBytes()[piece];
            if (buffer.length < length) {
                buffer = new byte[length + length / 4];
            }
            file.read(position, MemorySegment.ofArray(buffer).asSlice(0, length));
            if (Checksums.of(buffer, 0, length) != index.pieceChecksums()[piece++]) {
                throw new DamagedCopy("A piece of the local image has the wrong checksum");
            }
            position += length;
            return Rows.readFrom(ByteBuffer.wrap(buffer).order(ByteOrder.nativeOrder()));
        }

        /** Hands over the pieces that {@link Draft#addRows} has added for that many rows. */
        public void nextRows(int rows, Consumer<Rows> handler) {
            for (int start = 0; start < rows; start += index.pageBytes() / Long.BYTES) {
                handler.accept(next());
            }
        }

        private static Optional<byte[]> indexOf(Folder.File file) {
            long end = file.size() - Integer.BYTES;
            if (end < 0) {
                return Optional.empty();
            }
            MemorySegment field = MemorySegment.ofArray(new byte[Integer.BYTES]);
            file.read(end, field);
            int length = field.get(JAVA_INT_UNALIGNED, 0);
            // A damaged length must not fill the heap.
            if (length < 0 || length > Math.min(end, MAX_INDEX_BYTES)) {
                return Optional.empty();
            }
            byte[] index = new byte[length];
            file.read(end - length, MemorySegment.ofArray(index));
            return Optional.of(index);
        }
    }
}
