package dev.windlass.cluster.disk;

import dev.windlass.engine.platform.Scratch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * {@link Scratch} on memory-mapped files. All regions share a few large {@link Slab}s, so 100 GiB take 800 mappings and
 * file descriptors, however small the allocations are, and a region that allocates nothing takes none.
 */
public final class MappedScratch implements Scratch {
    private static final int SLAB_PAGES = (128 << 20) / Slab.PAGE_BYTES;
    private static final long MAX_RESERVED_BYTES = 128 << 20;

    private final List<Slab> slabs = new ArrayList<>();
    private final Path directory;
    private final FileStore disk;
    /** Left for the metadata store and for sealing ledgers, without which nothing could be deleted to make room. */
    private final long reservedBytes;

    /** Empties the directory of whatever an earlier process has left there. */
    public MappedScratch(Path directory) throws IOException {
        this.directory = directory;
        DurableFiles.deleteTree(directory);
        Files.createDirectories(directory);
        this.disk = Files.getFileStore(directory);
        this.reservedBytes = Math.min(MAX_RESERVED_BYTES, disk.getTotalSpace() / 8);
    }

    @Override
    public Region open() {
        return new MappedRegion();
    }

    synchronized int slabCount() {
        return slabs.size();
    }

    private synchronized Run take(int pages) throws IOException {
        for (Slab slab : slabs) {
            int first = slab.take(pages);
            if (first != Slab.NO_ROOM) {
                return new Run(slab, first, pages);
            }
        }
        Slab slab = new Slab(directory, Math.max(SLAB_PAGES, pages));
        slabs.add(slab);
        return new Run(slab, slab.take(pages), pages);
    }

    private synchronized void giveBack(Run run) throws IOException {
        run.slab.giveBack(run.first, run.pages);
        if (run.slab.isUnused()) {
            slabs.remove(run.slab);
            run.slab.delete();
        }
    }

    private record Run(Slab slab, int first, int pages) {}

    private final class MappedRegion implements Region {
        /** Closed with the region, so that a late access fails and does not touch the pages' next owner. */
        private final Arena lifetime = Arena.ofShared();

        private final List<Run> runs = new ArrayList<>();
        private boolean closed;

        @Override
        @SuppressWarnings("restricted") // The new lifetime ends before the pages are given back.
        public MemorySegment allocate(int bytes) {
            if (closed || bytes < 0) {
                throw new IllegalStateException("Cannot allocate " + bytes + " bytes" + (closed ? " once closed" : ""));
            }
            try {
                Run run = take(Math.max(1, Math.ceilDiv(bytes, Slab.PAGE_BYTES)));
                MemorySegment memory = zeroedOrGivenBack(run);
                runs.add(run);
                return memory.reinterpret(bytes, lifetime, null);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void close() {
            closed = true;
            // Closing a shared arena briefly stops every thread, so it is spared when there is nothing to guard.
            if (runs.isEmpty()) {
                return;
            }
            lifetime.close();
            try {
                while (!runs.isEmpty()) {
                    giveBack(runs.removeLast());
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private MemorySegment zeroedOrGivenBack(Run run) throws IOException {
            try {
                if (run.slab.grows(run.first, run.pages) && disk.getUsableSpace() < reservedBytes) {
                    throw new IOException("The disk that holds " + directory + " is full");
                }
                return run.slab.zeroed(run.first, run.pages);
            } catch (IOException e) {
                giveBack(run);
                throw e;
            }
        }
    }
}
