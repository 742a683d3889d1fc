package dev.windlass.client;

import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** The accounts and prefixes whose links get the verdict {@code denied}. A change takes about six seconds, however large it is. */
public final class DenyList {
    private static final String PATH = "/v1/deny-list";
    static final Duration CHANGE_TIME = Duration.ofSeconds(7);

    private record Listed(List<String> prefixes, List<DeniedLinks> denied) {}

    private final Transport transport;

    DenyList(Transport transport) {
        this.transport = transport;
    }

    public List<String> accounts() {
        return transport.json(Call.get(PATH), AccountList.class).accounts();
    }

    /** Denies these accounts, and returns the whole list once no node accepts a new batch's links of them. */
    public List<String> add(Collection<String> accounts) {
        return change("/add", accounts);
    }

    /**
     * Allows these accounts again, and returns the whole list once no node denies a new batch's links because of
     * them.
     */
    public List<String> remove(Collection<String> accounts) {
        return change("/remove", accounts);
    }

    public List<String> prefixes() {
        return transport.json(Call.get(PATH), Listed.class).prefixes();
    }

    /** Like {@link #add}, for every account whose id starts with one of these. Returns all prefixes. */
    public List<String> addPrefixes(Collection<String> prefixes) {
        return changePrefixes("/add", prefixes);
    }

    /** Like {@link #remove}. Returns the prefixes that are left. */
    public List<String> removePrefixes(Collection<String> prefixes) {
        return changePrefixes("/remove", prefixes);
    }

    /**
     * Makes a denial again that came after a backup, which goes only with a replay. Links that are dated before {@code from} pass, as they
     * did in the cluster that was backed up.
     */
    public void addFrom(long from, Collection<String> accounts, Collection<String> prefixes) {
        Call call = Call.postJson(
                PATH + "/add?from=" + Instant.ofEpochMilli(from),
                Map.of("accounts", List.copyOf(accounts), "prefixes", List.copyOf(prefixes)));
        var _ = transport.json(call.taking(CHANGE_TIME), Listed.class);
    }

    /** Returns the entries that have denied any links since they were added. The counts may be some seconds old. */
    public List<DeniedLinks> denied() {
        return transport.json(Call.get(PATH), Listed.class).denied();
    }

    private List<String> changePrefixes(String action, Collection<String> prefixes) {
        Call call = Call.postJson(PATH + action, Map.of("prefixes", List.copyOf(prefixes)));
        return transport.json(call.taking(CHANGE_TIME), Listed.class).prefixes();
    }

    private List<String> change(String action, Collection<String> accounts) {
        return transport
                .json(AccountList.post(PATH + action, accounts).taking(CHANGE_TIME), AccountList.class)
                .accounts();
    }
}
