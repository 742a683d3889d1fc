package dev.windlass.checker.record;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.Event.DenialStage;
import dev.windlass.checker.history.ReadKind;
import dev.windlass.checker.history.Result;
import dev.windlass.checker.record.Nodes.Request;
import dev.windlass.checker.traffic.Accounts;
import dev.windlass.checker.traffic.Listed;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The clients of the deny-list and of a watchlist. */
record Lists(Nodes nodes, Consumer<Event> history) {
    private static final String WATCHLIST = "/v1/watchlists/check";

    /** How long the deny-list stays as it is, so that whole batches are sent under each state of it. */
    private static final long STEADY_MS = 4000;

    /** Denies one group after another. Group 0 has a hub, and is left out so that the giant keeps growing. */
    void denyInTurn() throws InterruptedException {
        for (int group = 1; group < Listed.GROUPS; group++) {
            Request add = denyListChange("add", group);
            note(group, DenialStage.ADDING);
            if (nodes.ask(nodes.any(), add, Reply::json).isEmpty()) {
                note(group, DenialStage.ADDING_AGAIN);
                nodes.askUntilAnswered(add, Reply::json);
            }
            note(group, DenialStage.ADDED);
            Thread.sleep(STEADY_MS);
            note(group, DenialStage.REMOVING);
            allow(group);
            note(group, DenialStage.REMOVED);
            Thread.sleep(STEADY_MS);
        }
    }

    /** Empties the deny-list in one change, since each change takes seconds. */
    void allowAll() throws InterruptedException {
        var list = nodes.askUntilAnswered(Request.get("/v1/deny-list"), Reply::json);
        if (!list.path("accounts").isEmpty() || !list.path("prefixes").isEmpty()) {
            var entries = Map.of("accounts", list.path("accounts"), "prefixes", list.path("prefixes"));
            Request remove = Request.postJson("/v1/deny-list/remove", entries);
            nodes.askUntilAnswered(remove.patiently(), Reply::json);
        }
    }

    private void allow(int group) throws InterruptedException {
        nodes.askUntilAnswered(denyListChange("remove", group), Reply::json);
    }

    void createWatchlist() throws InterruptedException {
        Request add = Request.postJson(WATCHLIST + "/add", Map.of("accounts", ids(Listed.WATCHED)));
        nodes.askUntilAnswered(add.patiently(), Reply::json);
    }

    /** Follows the watchlist after window {@code last}, moving it along, until the stream breaks. */
    void watch(int node, AtomicLong last) throws InterruptedException {
        EventStreams.follow(nodes, node, WATCHLIST + "/events", last.get(), (call, id, data) -> {
            List<Result.Change> changes = data == null ? List.of() : Replies.changes(data);
            Reply.require(
                    data == null || (id > last.get() && Replies.number(data, "window") == id),
                    "event " + id + " is repeated, or is of another window");
            for (long window = last.get() + 1; window <= id; window++) {
                var result = new Result.Changes(window == id ? changes : List.of());
                history.accept(new Event.Read(ReadKind.WATCH, call, window, window, result));
                last.set(window);
            }
        });
    }

    private void note(int group, DenialStage stage) {
        history.accept(new Event.Denial(group, Listed.prefixes(group), stage, Clock.nowUs()));
    }

    private static Request denyListChange(String verb, int group) {
        var entries = Map.of("accounts", ids(Listed.group(group)), "prefixes", Listed.prefixes(group));
        return Request.postJson("/v1/deny-list/" + verb, entries).patiently();
    }

    private static List<String> ids(List<Integer> accounts) {
        return accounts.stream().map(Accounts::id).toList();
    }
}
