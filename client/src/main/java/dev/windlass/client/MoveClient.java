package dev.windlass.client;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls with which {@code windlass export} and {@code ingest} move what a cluster knows beside its links and tags. Each needs the role admin. */
public final class MoveClient {
    /** The SHA-256 of each token that ever came with a cluster's credentials, and of those among them that are revoked. */
    public record FirstTokens(List<String> firstTokens, List<String> revokedTokens) {}

    /** The deny-list. Each entry has the time before which its links still pass, or 0. */
    public record Denials(Map<String, Long> accounts, Map<String, Long> prefixes) {}

    private record DatedList(List<String> accounts, List<String> prefixes, List<Long> times) {}

    private record Loaded(int late) {}

    private final Transport transport;

    MoveClient(Transport transport) {
        this.transport = transport;
    }

    /** Returns the deny-list, dated so that all links pass which the cluster has accepted for the time {@code after} or later. */
    public Denials denials(long after) {
        DatedList list = transport.json(Call.get("/v1/export/deny-list").with("after", after), DatedList.class);
        Denials denials = new Denials(new LinkedHashMap<>(), new LinkedHashMap<>());
        Iterator<Long> times = list.times.iterator();
        list.accounts.forEach(account -> denials.accounts.put(account, times.next()));
        list.prefixes.forEach(prefix -> denials.prefixes.put(prefix, times.next()));
        return denials;
    }

    /** Adds entries to the deny-list, and returns once they hold on every node. */
    public void loadDenials(Denials denials) {
        DatedList list = new DatedList(
                List.copyOf(denials.accounts.keySet()),
                List.copyOf(denials.prefixes.keySet()),
                Stream.concat(denials.accounts.values().stream(), denials.prefixes.values().stream())
                        .toList());
        var _ = transport.json(Call.postJson("/v1/load/deny-list", list).taking(DenyList.CHANGE_TIME), HashMap.class);
    }

    /** Makes up to 100,000 ids count as once retracted from the time {@code from} on, like {@link #loadAccounts}. An export has their two numbers. */
    public int loadRetractedIds(List<Long> keys, List<Long> hashes, long from, long holding) {
        return loadDigests("/v1/load/retracted-ids", keys, hashes, from, holding);
    }

    /** Like {@link #loadRetractedIds}, for the rows of files of tags that the exporting cluster has had. Those then change nothing. */
    public int loadTagStamps(List<Long> keys, List<Long> hashes, long from, long holding) {
        return loadDigests("/v1/load/tag-stamps", keys, hashes, from, holding);
    }

    private int loadDigests(String path, List<Long> keys, List<Long> hashes, long from, long holding) {
        Call call = Call.postJson(path, Map.of("keys", keys, "hashes", hashes)).with("from", from);
        return transport
                .json(call.withHeader("Windlass-Holding", holding), Loaded.class)
                .late();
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
