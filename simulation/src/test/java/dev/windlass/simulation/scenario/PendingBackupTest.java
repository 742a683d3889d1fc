package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.LoopContext;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.link.AccountId;
import dev.windlass.engine.Limit;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.backup.Page;
import dev.windlass.simulation.workload.RetractedLinks;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a backup reads for the retractions that are pending. */
class PendingBackupTest {
    @Test
    void theyAreNotReadFromTheirStartForEachPage() {
        assertThat(bytesReadToBackUp(160)).isLessThan(6 * bytesReadToBackUp(40));
    }

    @Test
    void aBackupThatAnEarlierReleaseBeganGetsNoFurtherPage() {
        Scenario s = BackupTest.scenario(1, new RetractedLinks(20, 0, Map.of()));
        s.run(() -> {
            BackupTest.publish(s, 0);
            long thirdSection = 2L << Integer.SIZE;

            BackupTest.assertRefused(s, "take a new one", node -> node.backups().page(0, 1, thirdSection));
        });
    }

    private static long bytesReadToBackUp(int retractions) {
        RetractedLinks workload = new RetractedLinks(20, 0, Map.of());
        Scenario s = new Scenario(1);
        s.workload = workload;
        s.tuning = Tuning.defaults().withSegmentBytes(4_096).withLimit(Limit.INPUT_PAGE_BYTES, 512);
        long[] bytes = {0};
        s.run(() -> {
            s.clients.publish(0);
            RetractionRows names = new RetractionRows();
            IntStream.range(1_000, 1_010).forEach(unseen -> names.addAccount(AccountId.of(unseen)));
            IntStream.range(0, retractions)
                    .forEach(_ -> s.clients.writer().submitInOrder(workload.retraction(names, null)));
            long before = s.cluster.site().ledgers().bytesRead();
            int pages = 0;
            for (long next = Page.FIRST; next != Page.END; pages++) {
                long position = next;
                next = BackupTest.call(s, node -> node.backups().page(0, LoopContext.ORDERED_PARTITION, position))
                        .next();
            }
            assertThat(pages).isGreaterThan(retractions / 2);
            bytes[0] = s.cluster.site().ledgers().bytesRead() - before;
        });
        return bytes[0];
    }
}
