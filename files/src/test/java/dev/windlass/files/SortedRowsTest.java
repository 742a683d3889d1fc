package dev.windlass.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortedRowsTest {
    private record Entry(long window, long line, String text) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void givesAStableSortByWindowWhateverTheSizeOfItsRuns(int seed) {
        List<String> fingerprints = new ArrayList<>();
        for (long runBytes : new long[] {1, 200_000, Long.MAX_VALUE}) {
            Random random = new Random(seed);
            List<Entry> expected = new ArrayList<>();
            try (SortedRows sorted = new SortedRows(FileLinks.WIDTH, 1_000, runBytes)) {
                for (int block = 0; block < 20; block++) {
                    sorted.add(randomBlock(random, expected));
                }
                fingerprints.add(sorted.fingerprint());
                expected.sort(Comparator.comparingLong(Entry::window));

                assertThat(takeAll(sorted, random)).isEqualTo(expected);
            }
        }
        assertThat(fingerprints).containsOnly(fingerprints.getFirst());
    }

    private static Rows randomBlock(Random random, List<Entry> entries) {
        Rows rows = new Rows(FileLinks.WIDTH);
        for (int i = random.nextInt(1_500); i > 0; i--) {
            long time = random.nextLong(-5_000, 40_000);
            Entry entry =
                    new Entry(Math.floorDiv(time, 1_000), entries.size(), random.nextInt(4) == 0 ? "id" + time : "");
            rows.set(rows.add(time), FileLinks.PLACE, entry.line());
            rows.appendBytes(entry.text().getBytes(UTF_8), 0, entry.text().length());
            entries.add(entry);
        }
        return rows;
    }

    private static List<Entry> takeAll(SortedRows sorted, Random random) {
        List<Entry> taken = new ArrayList<>();
        while (sorted.hasNext()) {
            long window = sorted.nextWindow();
            Rows rows = new Rows(FileLinks.WIDTH);
            sorted.take(rows, 1 + random.nextInt(500));
            for (int row = 0; row < rows.size(); row++) {
                taken.add(new Entry(window, FileLinks.place(rows, row), new String(rows.copyBytes(row), UTF_8)));
            }
        }
        return taken;
    }
}
