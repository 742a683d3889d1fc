package dev.windlass.checker.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.checker.history.BindingRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The manual's example, in which a device has a cap of 2. */
class BindingsTest {
    /** The number of an account whose id starts with {@code card:}, so that the cap applies to it. */
    private static final int DEVICE = 63;

    private static final long WINDOW_MS = 1_000;

    private final Bindings bindings = new Bindings(new BindingRules(List.of("device"), Map.of("card:", 2)), WINDOW_MS);

    @Test
    void theThirdNeighbourOfALaterWindowStaysOut() {
        assertThat(bound(0, "device", 2, 2)).containsExactly(2, 2);
        assertThat(bound(1, "transfer", 3)).isEmpty();
        assertThat(bound(2, "device", 4, DEVICE)).containsExactly(4, DEVICE);
        assertThat(bindings.isFull(DEVICE)).isFalse();

        assertThat(bound(3, "device", 5, 2)).containsExactly(2);
        assertThat(bindings.isFull(DEVICE)).isTrue();
    }

    @Test
    void aFullAccountStartsAfreshOnlyOnceItIsUnseen() {
        assertThat(bound(0, "device", 2, 3, 4)).isEmpty();
        bindings.clear();
        assertThat(bound(1, "device", 2)).isEmpty();

        bindings.clear();
        bindings.retainSeen(account -> account != DEVICE);

        assertThat(bound(3, "device", 2)).containsExactly(2);
    }

    /** Links some accounts to the device in a window, and returns those whose links bind. */
    private List<Integer> bound(long window, String kind, int... accounts) {
        for (int account : accounts) {
            bindings.add(account, DEVICE, window * WINDOW_MS, kind);
        }
        List<Integer> bound = new ArrayList<>();
        bindings.settle(window, (src, _, _, _) -> bound.add(src), _ -> {});
        return bound;
    }
}
