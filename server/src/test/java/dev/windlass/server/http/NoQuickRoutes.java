package dev.windlass.server.http;

import dev.windlass.engine.memory.MemoryAccount;
import java.util.List;
import java.util.Set;
import org.eclipse.jetty.server.HttpConfiguration;

/** For tests of a connection that leaves every request to Jetty. */
final class NoQuickRoutes {
    private NoQuickRoutes() {}

    static QuickCalls calls() {
        return new QuickCalls(
                () -> new QuickParser(new RouteTable(List.of()), new HttpConfiguration()),
                new SiteGuard(Set.of(), false),
                Guard.OPEN,
                MemoryAccount.unlimited(),
                new AuditedReplies(),
                (_, _, _) -> {});
    }
}
