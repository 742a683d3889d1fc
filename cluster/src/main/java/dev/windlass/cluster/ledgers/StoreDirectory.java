package dev.windlass.cluster.ledgers;

import com.scurrilous.circe.checksum.Crc32cIntChecksum;
import dev.windlass.cluster.disk.ClusterStamp;
import dev.windlass.cluster.disk.DurableFiles;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.apache.bookkeeper.common.util.nativelib.NativeUtils;

/**
 * The files of this node's bookie.
 *
 * <pre>
 * cluster-NAME   an empty file, named for the cluster whose catalog describes the store
 * store-2/       see {@link LedgerStore}, {@link StoreGeneration} and {@link Strays}; the number is the format's version
 * store-1/       the store of an earlier release, until it has been {@linkplain EntryLogImport imported}
 * damaged/       a store that would not start or could not be repaired, kept until its copies have been made again
 * </pre>
 */
final class StoreDirectory {
    private static final String STORE_PREFIX = "store-";
    private static final String STORE = STORE_PREFIX + 2;
    private static final String OLD_STORE = STORE_PREFIX + 1;

    private static final String DAMAGED = "damaged";

    private final Path root;

    /**
     * Opens the directory. It refuses another cluster's store, since the bookie would delete every ledger that the
     * catalog does not know.
     */
    StoreDirectory(Path root, UUID cluster) throws IOException {
        this.root = root;
        DurableFiles.createDirectories(root);
        ClusterStamp stamp = new ClusterStamp(root);
        if (!stamp.read().stream().allMatch(cluster::equals)) {
            throw new IOException("The ledgers in " + root
                    + " are not in this cluster's catalog. Either they are another cluster's, or the voters have"
                    + " lost their metadata. Restore that, or remove the directory to start without them.");
        }
        for (Path file : DurableFiles.list(root)) {
            String name = file.getFileName().toString();
            if (name.startsWith(STORE_PREFIX) && !name.equals(STORE) && !name.equals(OLD_STORE)) {
                throw new IOException(file + " was written by a newer version of Windlass");
            }
        }
        stamp.write(cluster);
    }

    Path store() {
        return root.resolve(STORE);
    }

    /**
     * Returns where the store of an earlier release is, if there is one. It is first moved into the new store's folder,
     * so that damage sets both aside together.
     */
    Path takeOldStore() throws IOException {
        Path taken = store().resolve(OLD_STORE);
        if (Files.exists(root.resolve(OLD_STORE))) {
            DurableFiles.rename(root.resolve(OLD_STORE), taken);
            DurableFiles.sync(root);
        }
        return taken;
    }

    /** Tells whether there are any files that may hold entries. */
    boolean hasEntries() throws IOException {
        return Files.exists(root.resolve(OLD_STORE))
                || DurableFiles.list(store()).stream()
                        .map(file -> file.getFileName().toString())
                        .anyMatch(name -> name.equals(OLD_STORE) || LedgerStore.mayHoldEntries(name));
    }

    /**
     * Loads BookKeeper's native library for checksums from this directory. By itself it would unpack into the temporary
     * directory, and stay there when the node is killed.
     */
    void loadNativeLibrary() throws IOException {
        Path directory = root.resolve("native");
        Files.createDirectories(directory);
        try {
            unpackAndLoad(directory.toString());
        } finally {
            DurableFiles.deleteTree(directory);
        }
    }

    /** Empties the store. It only renames, since a store that will not open may well have files that cannot be deleted. */
    Path setStoreAside() throws IOException {
        Path aside = root.resolve(DAMAGED);
        for (int number = 2; Files.exists(aside); number++) {
            aside = root.resolve(DAMAGED + "-" + number);
        }
        DurableFiles.rename(store(), aside);
        return aside;
    }

    /** Deletes what it can of the stores that were set aside, and then fails if anything is left. */
    void discardDamagedStores() throws IOException {
        DurableFiles.deleteTrees(DurableFiles.list(root).stream()
                .filter(file -> file.getFileName().toString().startsWith(DAMAGED))
                .toList());
    }

    private static synchronized void unpackAndLoad(String directory) throws IOException {
        System.setProperty(NativeUtils.TEMP_WORKDIR_PROPERTY_NAME, directory);
        // Computing a checksum makes BookKeeper load its native library.
        Crc32cIntChecksum.computeChecksum(Unpooled.wrappedBuffer(new byte[1]));
    }
}
