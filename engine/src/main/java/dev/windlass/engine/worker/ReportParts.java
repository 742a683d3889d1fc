package dev.windlass.engine.worker;

import dev.windlass.engine.budget.Usage;
import dev.windlass.engine.protocol.Report;
import org.jspecify.annotations.Nullable;

/** Leaves out of a node's updates the parts that its coordinator has already. Any update or directive may be lost, or come late. */
final class ReportParts {
    private final Part<Report.Holdings> holdings = new Part<>();
    private final Part<Usage> usage = new Part<>();
    private final Part<Report.Program> program = new Part<>();
    private Report.Receipt receipt = Report.Receipt.NONE;

    /**
     * Takes in the newest directive's receipt, which names the last report that the coordinator has. A new
     * coordinator's names none.
     */
    void noteReceipt(Report.Receipt latest) {
        receipt = latest;
    }

    Report.Update updateFor(Report report) {
        long sequence = report.answer().sequence();
        long received = receipt.incarnation() == report.incarnation() ? receipt.sequence() : 0;
        return new Report.Update(
                report.answer(),
                holdings.unlessKnown(report.holdings(), sequence, received),
                usage.unlessKnown(report.usage(), sequence, received),
                program.unlessKnown(report.program(), sequence, received));
    }

    private static final class Part<T> {
        private @Nullable T value;
        private long changedIn;

        @Nullable
        T unlessKnown(T latest, long sequence, long received) {
            if (!latest.equals(value)) {
                value = latest;
                changedIn = sequence;
            }
            return changedIn > received ? latest : null;
        }
    }
}
