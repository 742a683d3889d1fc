package dev.windlass.checker.history;

import java.util.List;

/** A whole run. It grows with requests and not with links, so hours of it fit in memory. */
public record History(Run run, List<Event> events) {
    public <T extends Event> List<T> all(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }
}
