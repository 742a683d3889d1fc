package dev.windlass.bench.check;

import dev.windlass.bench.load.Plan;
import dev.windlass.traffic.Link;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** Compares first pages of accounts' own links, read after the plan's last window, with the traffic. That has no kinds. */
public final class OwnLinks {
    private final Plan plan;
    private final Map<Long, Page> pages = new HashMap<>();

    private record Times(long first, long last) {}

    /** {@code listed} and {@code sent} are by neighbour. Unless the page is the last, only what it lists is looked for. */
    private record Page(Map<String, Times> listed, boolean isLast, Map<String, Times> sent) {}

    public OwnLinks(Plan plan) {
        this.plan = plan;
    }

    public void add(long account, JsonNode answer) {
        Page page = new Page(new HashMap<>(), answer.required("next").isNull(), new HashMap<>());
        for (JsonNode link : answer.required("links")) {
            var times = new Times(
                    link.required("time").longValue(),
                    link.required("last_time").longValue());
            if (page.listed.put(link.required("dst").stringValue(), times) != null) {
                throw new WrongAnswer("the links of " + plan.account(account) + " have " + link + " twice");
            }
        }
        if (!pages.computeIfAbsent(account, _ -> page).equals(page)) {
            throw new WrongAnswer("two reads of the links of " + plan.account(account) + " differ");
        }
    }

    /** Says what was checked, or throws a {@link WrongAnswer}. */
    public String judge() {
        for (Plan.Window window : plan.windows()) {
            for (int position = 0; position < window.traffic().links(); position++) {
                long link = window.traffic().link(position);
                note(Link.src(link), Link.dst(link), plan.timeMs(window, position));
                note(Link.dst(link), Link.src(link), plan.timeMs(window, position));
            }
        }
        pages.forEach((account, page) -> {
            if (!page.listed.equals(page.sent)) {
                throw new WrongAnswer("the links of " + plan.account(account) + " are " + new TreeMap<>(page.sent)
                        + ", and not " + new TreeMap<>(page.listed));
            }
        });
        return "checked the own links of " + pages.size() + " accounts";
    }

    private void note(long account, long neighbour, long timeMs) {
        Page page = pages.get(account);
        if (page != null && (page.isLast || page.listed.containsKey(plan.account(neighbour)))) {
            page.sent.merge(
                    plan.account(neighbour), new Times(timeMs, timeMs), (old, _) -> new Times(old.first, timeMs));
        }
    }
}
