package dev.windlass.cluster.ledgers;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileWindowTest {
    @TempDir
    private Path folder;

    @Test
    void theSizeIsThatOfTheFileThatIsReadAlthoughAnotherTakesItsName() throws Exception {
        List<Path> files = List.of(startingWithItsSize(100), startingWithItsSize(200));
        Path name = Files.createLink(folder.resolve("name"), files.getLast());
        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            Future<?> renames = thread.submit(() -> {
                for (int turn = 0; turn < 20_000; turn++) {
                    Path next = Files.createLink(folder.resolve("next"), files.get(turn % 2));
                    Files.move(next, name, StandardCopyOption.ATOMIC_MOVE);
                }
                return name;
            });
            do {
                try (FileWindow file = new FileWindow(name)) {
                    assertThat(file.size()).isEqualTo(file.at(0, Integer.BYTES).getInt(0));
                }
            } while (!renames.isDone());
            renames.get();
        }
    }

    private Path startingWithItsSize(int size) throws Exception {
        return Files.write(
                folder.resolve("of-" + size),
                ByteBuffer.allocate(size).putInt(size).array());
    }
}
