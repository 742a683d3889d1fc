package dev.windlass.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.bench.http.Lookup;
import dev.windlass.bench.load.Plan;
import dev.windlass.bench.load.Spelling;
import dev.windlass.traffic.Shape;
import dev.windlass.traffic.Traffic;
import dev.windlass.traffic.TrafficWindow;
import dev.windlass.traffic.Workload;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LookupLogTest {
    /** Enough answers to fill more than one of the log's blocks. */
    private static final int RIGHT_ANSWERS = 20_000;

    private final Traffic traffic =
            Traffic.of(Workload.PAYMENTS.ids(1), new Traffic.Preload(1_000, 1_000), List.of(Shape.PAYMENTS), 100);
    private final Plan plan = Plan.of(traffic, Spelling.TEXT, 1_000, 0);
    private final Lookup right = rightAnswer();

    @Test
    void rightAnswersPass() {
        assertThat(judgeAfterRightAnswers(right)).contains(RIGHT_ANSWERS + 1 + " lookups");
    }

    @Test
    void oneWrongLabelSizeOrCountOfTagsFailsTheRun() {
        Map<String, Lookup> wrong = Map.of(
                "label of", new Lookup(0, right.account(), plan.account(5_000), right.size(), right.tags()),
                "size of", new Lookup(0, right.account(), right.label(), right.size() + 1, right.tags()),
                "count of tags", new Lookup(0, right.account(), right.label(), right.size()));

        wrong.forEach((message, answer) -> assertThatThrownBy(() -> judgeAfterRightAnswers(answer))
                .isInstanceOf(WrongAnswer.class)
                .hasMessageContaining(message));
    }

    private String judgeAfterRightAnswers(Lookup last) {
        LookupLog log = new LookupLog(plan.spelling());
        for (int count = 0; count < RIGHT_ANSWERS; count++) {
            log.add(right);
        }
        log.add(last);
        Audit audit = new Audit(plan);
        audit.noteTagged(new long[] {0});
        log.fileWith(audit, "lookups");
        return audit.judge();
    }

    private Lookup rightAnswer() {
        try (Oracle oracle = new Oracle(traffic)) {
            TrafficWindow first = traffic.windows().getFirst();
            oracle.add(first, 0, first.links());
            long id = traffic.ids().id(0);
            return new Lookup(
                    0,
                    plan.account(0),
                    plan.spelling().spell(oracle.label(id)),
                    oracle.size(id),
                    Map.of(LookupLog.TAG, 1L));
        }
    }
}
