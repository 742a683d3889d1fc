package dev.windlass.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.Keeping;
import dev.windlass.engine.Kept;
import dev.windlass.engine.budget.Usage;
import dev.windlass.engine.health.Effort;
import dev.windlass.engine.platform.Disk;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.protocol.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ReportPartsTest {
    private static final long INCARNATION = 7;

    private final ReportParts parts = new ReportParts();

    @Test
    void aPartIsSentUntilTheCoordinatorHasIt() {
        assertThat(parts.updateFor(report(1, 0)).holdings()).isNotNull();
        assertThat(parts.updateFor(report(2, 0)).holdings()).isNotNull();
        parts.noteReceipt(new Report.Receipt(INCARNATION, 1));
        assertThat(parts.updateFor(report(3, 0)).holdings()).isNull();

        Report.Update changed = parts.updateFor(report(4, 1));
        assertThat(changed.holdings()).isNotNull();
        assertThat(changed.program()).isNull();
        assertThat(changed.after(null)).isEmpty();

        parts.noteReceipt(new Report.Receipt(INCARNATION + 1, 100));
        assertThat(parts.updateFor(report(5, 1)).after(null)).isPresent();
    }

    @Test
    void theCoordinatorPiecesTogetherWhatWasMeantThoughMessagesAreLostOrLate() {
        Random random = new Random(1);
        Map<Long, Report> meant = new HashMap<>();
        List<Report.Update> onTheirWay = new ArrayList<>();
        Report known = null;
        for (long sequence = 1; sequence <= 5_000; sequence++) {
            meant.put(sequence, report(sequence, random.nextInt(8) / 7));
            onTheirWay.add(parts.updateFor(meant.get(sequence)));
            if (onTheirWay.size() > 2) {
                Report.Update next = onTheirWay.remove(random.nextInt(3));
                if (random.nextBoolean()
                        && (known == null
                                || next.answer().sequence() > known.answer().sequence())) {
                    known = next.after(known).orElseThrow();
                    assertThat(known).isEqualTo(meant.get(next.answer().sequence()));
                }
            }
            if (known != null && random.nextBoolean()) {
                parts.noteReceipt(new Report.Receipt(INCARNATION, known.answer().sequence()));
            }
        }
    }

    private static Report report(long sequence, int crowdedLedgers) {
        return new Report(
                new Report.Answer(
                        INCARNATION, sequence, 1, sequence, 0, 0, null, new int[0], null, Effort.NONE, Kept.ALL),
                new Report.Holdings(Ledgers.Copies.COMPLETE, crowdedLedgers, List.of()),
                new Usage(0, List.of(), new Disk.Space(0, 0, 0, 0), 0, 0, 0, 0, 0, 0),
                new Report.Program(1, "", new Keeping(1, 1), false));
    }
}
