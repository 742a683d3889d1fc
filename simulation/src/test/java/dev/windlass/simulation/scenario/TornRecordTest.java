package dev.windlass.simulation.scenario;

import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.Limit;
import dev.windlass.engine.Tuning;
import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.workload.Components;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A record can take several ledger entries, and its writer can die between two of them. */
class TornRecordTest {
    private static final int WINDOWS = 12;

    /** The pieces stay in the journals, so the restart at the end finds them between whole records. */
    @ParameterizedTest
    @EnumSource
    void windowsGoOnAfterOwnersDieInTheMiddleOfTheirRecords(Tuning.Standbys standbys) {
        Scenario s = new Scenario(1);
        s.workload = new Components(ComponentsJob.CONTRACTION, 2_000);
        s.tuning = s.tuning.withLimit(Limit.LEDGER_ENTRY_BYTES, 32).withStandbys(standbys);
        s.run(() -> {
            for (int window = 0; window < WINDOWS; window++) {
                s.submit(window, 200);
                killAtAppend(s, 2 + window);
                s.clients.publish(window);
                s.clients.awaitHealth();
            }
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
            s.clients.awaitHealth();
            s.clients.verify(WINDOWS);
        });
    }

    private static void killAtAppend(Scenario s, int number) {
        int[] appends = {0};
        s.meter().set((operation, process) -> {
            boolean due = operation == Operation.LEDGER_APPEND && ++appends[0] == number;
            if (due) {
                s.crash(process, 1_000);
            }
            return due;
        });
    }
}
