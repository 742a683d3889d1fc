package dev.windlass.components.testing;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A plain union-find, whose roots are the labels. */
public final class Oracle {
    private final Map<AccountId, AccountId> parents = new HashMap<>();

    public void addAll(List<Link> links) {
        for (Link link : links) {
            AccountId src = find(link.src());
            AccountId dst = find(link.dst());
            boolean srcIsSmaller = src.compareTo(dst) < 0;
            parents.put(srcIsSmaller ? dst : src, srcIsSmaller ? src : dst);
        }
    }

    /** Returns every account's component as it is now. */
    public Map<AccountId, Component> components() {
        Map<AccountId, Long> sizes = new HashMap<>();
        List<AccountId> accounts = List.copyOf(parents.keySet());
        accounts.forEach(account -> sizes.merge(find(account), 1L, Long::sum));
        Map<AccountId, Component> components = new HashMap<>();
        accounts.forEach(account -> components.put(account, new Component(find(account), sizes.get(find(account)))));
        return components;
    }

    private AccountId find(AccountId start) {
        parents.putIfAbsent(start, start);
        AccountId account = start;
        while (!parents.get(account).equals(account)) {
            AccountId grandparent = parents.get(parents.get(account));
            parents.put(account, grandparent);
            account = grandparent;
        }
        return account;
    }

    public record Component(AccountId label, long size) {}
}
