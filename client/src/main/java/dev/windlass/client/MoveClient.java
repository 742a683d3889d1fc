package dev.windlass.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The calls with which {@code windlass export} and {@code ingest} move what a cluster knows beside its links and tags. Each needs the role admin. */
public final class MoveClient {
    /** The SHA-256 of each token that ever came with a cluster's credentials, and of those among them that are revoked. */
    public record FirstTokens(List<String> firstTokens, List<String> revokedTokens) {}

    public record Denials(List<String> accounts, List<String> prefixes) {}

    private record Loaded(int late) {}

    private final Transport transport;

    MoveClient(Transport transport) {
        this.transport = transport;
    }

    public Denials denials() {
        return transport.json(Call.get("/v1/export/deny-list"), Denials.class);
    }

    public FirstTokens firstTokens() {
        return transport.json(Call.get("/v1/export/tokens"), FirstTokens.class);
    }

    /**
     * Revokes the first tokens that another cluster has revoked, and returns once that holds on every node. It is a 409 if this cluster
     * has the other's credentials, unless {@code keepsTokens}.
     *
     * @param tokens null if they are not known
     */
    public void loadTokens(@Nullable FirstTokens tokens, boolean keepsTokens) {
        Call call = Call.postJson("/v1/load/tokens", tokens == null ? Map.of() : tokens);
        var _ = transport.json(call.with("tokens", keepsTokens ? "keep" : null), HashMap.class);
    }

    /** Lets no window make an expiry, from that of the time {@code from} up to, but not including, that of {@code to}. */
    public void holdExpiry(long from, long to) {
        Call call =
                Call.postJson("/v1/load/expiry", Map.of()).with("from", from).with("to", to);
        var _ = transport.json(call.withHeader("Windlass-Holding", from), Loaded.class);
    }

    /**
     * Makes up to 100,000 accounts exist, and be full if {@code areFull}, each from its own time on. Returns how many were late.
     *
     * @param holding as for {@link Batch#holding}
     */
    public int loadAccounts(List<String> accounts, List<Long> times, boolean areFull, long holding) {
        Call call = Call.postJson(
                areFull ? "/v1/load/full-accounts" : "/v1/load/accounts", Map.of("accounts", accounts, "times", times));
        return transport
                .json(call.withHeader("Windlass-Holding", holding), Loaded.class)
                .late();
    }
}
