package dev.windlass.engine.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.engine.protocol.InputMark;
import org.junit.jupiter.api.Test;

class PassSizeTest {
    @Test
    void partitionsWithLittleWaitingLeaveTheirRoomToTheOthers() {
        assertThat(PassSize.level(100, new long[] {500, 10, 0, 70})).isEqualTo(45);
        assertThat(PassSize.level(100, new long[] {20, 10, 0, 30})).isEqualTo(70);
        assertThat(PassSize.level(100, new long[] {Long.MAX_VALUE, Long.MAX_VALUE}))
                .isEqualTo(50);
    }

    @Test
    void textCountsForAThirdInAPassButInFullAgainstItsBytes() {
        Rows links = new Rows(3);
        for (int link = 0; link < 1_000; link++) {
            links.add(link);
            links.appendBytes(new byte[73], 0, 73);
        }

        assertThat(taken(links, new PassSize(Long.MAX_VALUE, 5_000, 0))).isEqualTo(100);
        assertThat(taken(links, new PassSize(5_100, 5_000, 0))).isEqualTo(50);
    }

    private static long taken(Rows rows, PassSize size) {
        PassInput input = new PassInput(InputMark.startOf(0));
        var _ = input.offer(1, rows, size);
        return input.records();
    }
}
