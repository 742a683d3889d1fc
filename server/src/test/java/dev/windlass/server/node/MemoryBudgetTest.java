package dev.windlass.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.windlass.text.Sizes;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryBudgetTest {
    private static final long MIB = 1 << 20;
    private static final long GIB = 1 << 30;
    private static final JvmSizing PLAIN = new JvmSizing(List.of());

    @Test
    void aSmallMachineGivesMostOfItsMemoryToState() {
        MemoryBudget budget = PLAIN.budget(null, 8 * GIB);

        assertThat(budget.totalBytes()).isEqualTo(6 * GIB);
        assertThat(budget.heapBytes()).isBetween(GIB, 1_100 * MIB);
        assertThat(budget.pageBytes()).isBetween(4_400 * MIB, 4_700 * MIB);
    }

    /** The JVM rounds its heap up to whole regions, and the node divides its memory again by what it finds. */
    @Test
    void everyTotalFromTheMinimumUpWorksWithTheHeapThatItGets() {
        for (long total = MemoryBudget.MIN_BYTES; total < 1_024 * GIB; total += total / 100) {
            long heap = PLAIN.budget(total, 0).heapBytes() + 4 * MIB;
            assertThat(new MemoryBudget(total, heap).pageBytes()).isBetween(32 * MIB, total - heap);
            assertThat(MemoryBudget.byDefault(total, PLAIN.budget(null, total).heapBytes() + 4 * MIB)
                            .totalBytes())
                    .isEqualTo(MemoryBudget.usualTotal(total));
        }
    }

    @Test
    void tooLittleIsRefusedWithTheMinimum() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> PLAIN.budget(383 * MIB, 8 * GIB))
                .withMessageContaining("--memory 384m or more");
    }

    @Test
    void aContainerThatIsSmallerThanAnyNodeIsRefusedWithTheStepToTake() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> MemoryBudget.requireSmallestFits(256 * MIB))
                .withMessageContaining("has 256m of memory, and a node needs 384m");
    }

    @Test
    void tlsIsTakenFromThePagesAndRaisesTheMinimum() {
        assertThatIllegalArgumentException()
                .isThrownBy(PLAIN.budget(384 * MIB, 0)::pageBytesWithTls)
                .withMessageContaining("--memory 424m or more");
        MemoryBudget least = new MemoryBudget(424 * MIB, MemoryBudget.usualHeap(424 * MIB) + 2 * MIB);
        assertThat(least.pageBytesWithTls()).isEqualTo(least.pageBytes() - 40 * MIB);
    }

    @Test
    void aHeapThatWasSizedToHoldTheStateIsRefusedWithTheStepToTake() {
        JvmSizing old = new JvmSizing(List.of("-Xms20g", "-Xmx20g", "-XX:+AlwaysPreTouch"));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> old.budget(null, 32 * GIB).requireHeapFits(32 * GIB))
                .withMessageContaining("Remove -Xms and -Xmx");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> old.budget(20 * GIB, 64 * GIB))
                .withMessageContaining("Remove -Xms and -Xmx");
        assertThat(old.budget(null, 64 * GIB).requireHeapFits(64 * GIB).pageBytes())
                .isGreaterThan(10 * GIB);
    }

    @Test
    void theOperatorsHeapFlagsAreNeverContradicted() {
        JvmSizing first = new JvmSizing(List.of("-Xms2g"));
        JvmSizing most = new JvmSizing(List.of("-Xmx4g", "-XX:MaxHeapSize=512M"));

        assertThat(first.flags(first.budget(null, 8 * GIB), GIB, 2)).contains("-Xmx2g");
        assertThat(most.flags(most.budget(null, 8 * GIB), GIB, 2))
                .contains("-Xmx512m")
                .noneMatch(flag -> flag.startsWith("-Xms"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"384m", "450m", "700m", "8g"})
    void aMarkingStartsWhileTheOldRegionsCanStillGrowByAQuarterOfTheHeap(String memory) {
        JvmSizing sizing = new JvmSizing(List.of());
        List<String> flags = sizing.flags(sizing.budget(Sizes.parse(memory), 16 * GIB), GIB, 2);

        int markedFrom = percent(flags, "InitiatingHeapOccupancyPercent").orElseThrow();
        int leastYoung = percent(flags, "G1NewSizePercent").orElse(5);

        assertThat(100 - markedFrom - leastYoung).isGreaterThanOrEqualTo(25);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "g", "1.5g", "-1m", "7gb", "9999999999t"})
    void aMalformedSizeIsRefused(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> Sizes.parse(text)).withMessageContaining("900m");
    }

    private static Optional<Integer> percent(List<String> flags, String name) {
        String prefix = "-XX:" + name + "=";
        return flags.stream()
                .filter(flag -> flag.startsWith(prefix))
                .map(flag -> Integer.valueOf(flag.substring(prefix.length())))
                .findFirst();
    }
}
