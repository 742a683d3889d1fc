package dev.windlass.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FiguresTest {
    @Test
    void theWarmFiguresOfTenWindowsAreThoseOfTheLastSeven() {
        Series lag = new Series("lag", List.of(90.0, 80.0, 70.0, 7.0, 1.0, 6.0, 2.0, 5.0, 3.0, 4.0));

        assertThat(lag.warm()).hasToString("lag: median 4.000 s, worst 7.000 s");
        assertThat(lag).hasToString("lag: median 5.500 s, worst 90.000 s");
    }
}
