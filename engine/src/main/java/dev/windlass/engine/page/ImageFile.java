package dev.windlass.engine.page;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import dev.windlass.engine.platform.Folder;
import dev.windlass.engine.wire.Checksummed;
import dev.windlass.engine.wire.StoredFormat;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A file of pages, which are read back as they are. It holds <em>sections</em>, each the pages of one array, then an index
 * with a checksum for every page, and last the index's length.
 */
public final class ImageFile {
    /** The version also stands for the layout of everything in pages. A file of any other is ignored. */
    private static final StoredFormat<Index> INDEX = new StoredFormat<>("image", Index.class, "ImageIndex", 11);

    /** Enough for the checksums of 500 GB, or for a day of windows that last a second. */
    private static final int MAX_INDEX_BYTES = 32 << 20;

    private ImageFile() {}

    private record Index(int pageBytes, String byteOrder, long[] sectionBytes, int[] checksums, byte[] description) {}

    /** Copies one page of a section. */
    @FunctionalInterface
    public interface PageSource {
        /** Fills {@code target}, which for a section's last page may be shorter than a page. */
        void copy(long offset, MemorySegment target);
    }

    /** An image whose pages have been named, and are copied only as they are written. */
    public static final class Draft {
        private final PagePool pool;
        private final Object guard;
        private final Runnable requireValid;
        private final List<Section> sections = new ArrayList<>();
        private final List<String> filesToSync = new ArrayList<>();
        private final List<Integer> checksums = new ArrayList<>();
        private int section;
        private long sectionOffset;
        private long position;

        private record Section(long bytes, PageSource source) {}

        /** Each page is copied while holding the monitor of {@code guard}, and after {@code requireValid} has passed. */
        public Draft(PagePool pool, Object guard, Runnable requireValid) {
            this.pool = pool;
            this.guard = guard;
            this.requireValid = requireValid;
        }

        public void addSection(long bytes, PageSource source) {
            sections.add(new Section(bytes, source));
        }

        /** Names files that the image refers to. */
        void syncFirst(List<String> names) {
            filesToSync.addAll(names);
        }

        /** Writes about that many further bytes, and tells whether any are left. */
        public boolean writeSome(Folder.File file, long bytes) {
            MemorySegment buffer = pool.take();
            try {
                for (long limit = position + bytes; position < limit && section < sections.size(); ) {
                    writePage(file, buffer);
                }
                return section < sections.size();
            } finally {
                pool.give(buffer);
            }
        }

        /** Ends the file, once all pages are written, and syncs it. {@code description} is the caller's own. */
        public void finish(Folder folder, Folder.File file, byte[] description) {
            for (String name : filesToSync) {
                try (Folder.File referred = folder.open(name)) {
                    referred.sync();
                }
            }
            byte[] index = Checksummed.of(INDEX.encode(new Index(
                    pool.pageBytes(),
                    ByteOrder.nativeOrder().toString(),
                    sections.stream().mapToLong(Section::bytes).toArray(),
                    checksums.stream().mapToInt(Integer::intValue).toArray(),
                    description)));
            MemorySegment length = MemorySegment.ofArray(new byte[Integer.BYTES]);
            length.set(JAVA_INT_UNALIGNED, 0, index.length);
            file.write(position, MemorySegment.ofArray(index));
            file.write(position + index.length, length);
            file.sync();
        }

        private void writePage(Folder.File file, MemorySegment buffer) {
            Section current = sections.get(section);
            if (sectionOffset >= current.bytes()) {
                section++;
                sectionOffset = 0;
                return;
            }
            MemorySegment page = buffer.asSlice(0, Math.min(buffer.byteSize(), current.bytes() - sectionOffset));
            synchronized (guard) {
                requireValid.run();
                current.source().copy(sectionOffset, page);
            }
            checksums.add(Checksums.of(page));
            file.write(position, page);
            position += page.byteSize();
            sectionOffset += page.byteSize();
        }
    }

    /** Reads an image's sections, in the order in which they were added. */
    public static final class Reader {
        private final Folder.File file;
        private final Index index;
        private int section;
        private int page;
        private long leftInSection;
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

        /** Moves on to the next section, and returns its length. */
        long nextSection() {
            leftInSection = index.sectionBytes()[section++];
            return leftInSection;
        }

        /**
         * Fills a page, with zeros after the section's end.
         *
         * @throws DamagedCopy if the file does not hold what was written
         * @throws UncheckedIOException if it cannot be read
         */
        void readPage(MemorySegment target) {
            MemorySegment stored = target.asSlice(0, Math.min(target.byteSize(), leftInSection));
            file.read(position, stored);
            if (Checksums.of(stored) != index.checksums()[page++]) {
                throw new DamagedCopy("A page of the local image has the wrong checksum");
            }
            target.asSlice(stored.byteSize()).fill((byte) 0);
            position += stored.byteSize();
            leftInSection -= stored.byteSize();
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
