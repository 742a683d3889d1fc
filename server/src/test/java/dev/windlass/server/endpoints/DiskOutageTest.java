package dev.windlass.server.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.server.http.Access;
import dev.windlass.server.http.Guard;
import org.junit.jupiter.api.Test;

class DiskOutageTest {
    /** Every node's guard is wrapped so, and the router would otherwise hold windows for strangers. */
    @Test
    @SuppressWarnings("NullAway") // Only a refusal looks at the node.
    void itsGuardStillTellsStrangers() {
        Guard inner = new Guard() {
            @Override
            public Visit admit(Arrival arrival) {
                return Visit.UNWATCHED;
            }

            @Override
            public boolean isStranger(Arrival arrival) {
                return true;
            }
        };
        var arrival = new Guard.Arrival(Access.INGEST, "127.0.0.1", "POST", "/v1/links", null, null);

        assertThat(new DiskOutage(null).explaining(inner).isStranger(arrival)).isTrue();
    }
}
