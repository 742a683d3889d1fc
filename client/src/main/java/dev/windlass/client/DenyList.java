package dev.windlass.client;

import java.time.Duration;
import java.util.Collection;
import java.util.List;

/** The accounts whose links get the verdict {@code denied}. A change takes about six seconds, however large it is. */
public final class DenyList {
    private static final String PATH = "/v1/deny-list";
    private static final Duration CHANGE_TIME = Duration.ofSeconds(7);

    private final Transport transport;

    DenyList(Transport transport) {
        this.transport = transport;
    }

    public List<String> accounts() {
        return transport.json(Call.get(PATH), AccountList.class).accounts();
    }

    /** Returns the whole list, once no node accepts a new batch's links of these accounts. */
    public List<String> add(Collection<String> accounts) {
        return change("/add", accounts);
    }

    /** Returns the whole list, once no node denies a new batch's links because of these accounts. */
    public List<String> remove(Collection<String> accounts) {
        return change("/remove", accounts);
    }

    private List<String> change(String action, Collection<String> accounts) {
        return transport
                .json(AccountList.post(PATH + action, accounts).taking(CHANGE_TIME), AccountList.class)
                .accounts();
    }
}
