package dev.windlass.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JvmFlagsTest {
    private final JvmFlags flags = new JvmFlags();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Tier3InvocationThreshold",
                "Tier3MinInvocationThreshold",
                "Tier3BackEdgeThreshold",
                "Tier4InvocationThreshold"
            })
    void aThresholdChangesOnlyFromTheExpectedValue(String name) {
        long before = valueOf(name);

        flags.replace(name, before + 1, before + 2);
        assertThat(valueOf(name)).isEqualTo(before);
        flags.replace(name, before, before + 1);
        assertThat(valueOf(name)).isEqualTo(before + 1);
    }

    @Test
    void anUnknownFlagIsNamed() {
        assertThatThrownBy(() -> flags.replace("Tier9Threshold", 1, 2)).hasMessageContaining("Tier9Threshold");
    }

    private static long valueOf(String name) {
        return Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption(name)
                .getValue());
    }
}
