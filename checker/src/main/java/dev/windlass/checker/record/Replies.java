package dev.windlass.checker.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.checker.history.Digest;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.Result;
import dev.windlass.checker.traffic.Accounts;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Turns the bodies of reads into results. A missing or mistyped field throws. */
final class Replies {
    private Replies() {}

    static long number(JsonNode json, String field) {
        return json.required(field).longValue();
    }

    static int account(JsonNode id) {
        return id.isNull() ? Accounts.NONE : Accounts.number(id.stringValue());
    }

    static Result summary(JsonNode json) {
        return new Result.Summary(
                number(json, "start"),
                number(json, "end"),
                number(json, "links"),
                number(json, "accounts"),
                number(json, "components"),
                number(json, "retractions"),
                number(json, "total_retractions"));
    }

    static Result labelled(int[] asked, List<JsonNode> rows) {
        Reply.require(rows.size() == asked.length, "not one result for each account asked");
        int[] labels = new int[asked.length];
        long[] sizes = new long[asked.length];
        for (int i = 0; i < asked.length; i++) {
            Reply.require(account(rows.get(i).required("account")) == asked[i], "not the accounts asked, in order");
            labels[i] = account(rows.get(i).required("label"));
            sizes[i] = number(rows.get(i), "size");
        }
        int[] full = IntStream.range(0, asked.length)
                .filter(i -> rows.get(i).has("full"))
                .map(i -> asked[i])
                .toArray();
        Reply.require(rows.stream().allMatch(row -> row.path("full").asBoolean(true)), "'full' is not left out");
        return new Result.Labelled(asked, labels, sizes, full);
    }

    static Result.Ranked ranked(JsonNode json) {
        return new Result.Ranked(account(json.required("label")), number(json, "size"), number(json, "growth"));
    }

    static Result ownLinks(int account, @Nullable String kind, List<JsonNode> pages) {
        Reply.require(
                pages.stream().allMatch(page -> page.required("complete").booleanValue()),
                "a new cluster says that it lacks links");
        List<Result.Sighted> links = pages.stream()
                .flatMap(page -> page.required("links").valueStream())
                .map(link -> sighted(account, link))
                .toList();
        int firstPage = pages.getFirst().required("links").size();
        return new Result.OwnLinks(
                account,
                kind,
                links,
                firstPage,
                pages.getLast().required("next").isNull());
    }

    private static Result.Sighted sighted(int account, JsonNode json) {
        Result.Hop link = hop(json);
        Reply.require(link.src() == account || link.dst() == account, "a link of other accounts");
        Reply.require(!json.path("binds").asBoolean(false), "'binds' is not left out");
        return new Result.Sighted(
                link.src() == account ? link.dst() : link.src(),
                link.kind(),
                link.timeMs(),
                json.required("last_time").isNull() ? null : number(json, "last_time"),
                json.has("binds") ? Boolean.FALSE : null);
    }

    static Result path(int from, int to, JsonNode json) {
        JsonNode links = json.required("links");
        return new Result.Path(
                from,
                to,
                json.required("connected").booleanValue(),
                links.isNull() ? null : links.valueStream().map(Replies::hop).toList(),
                json.required("earliest").booleanValue(),
                json.path("unseen").valueStream().map(Replies::account).toList());
    }

    static Result shortestPath(Result.Search search, int from, int to, JsonNode json) {
        JsonNode links = json.required("links");
        return new Result.ShortestPath(
                search,
                from,
                to,
                json.required("connected").isNull()
                        ? null
                        : json.required("connected").booleanValue(),
                links.isNull() ? null : links.valueStream().map(Replies::hop).toList(),
                json.path("unseen").valueStream().map(Replies::account).toList());
    }

    /** Parses a reply of {@code /near}, or one result of {@code /near-each}. */
    static Result.Surroundings surroundings(int start, JsonNode json) {
        Reply.require(account(json.required("account")) == start, "not the account asked");
        List<Result.Nearby> accounts = json.has("reached")
                ? null
                : json.required("accounts").valueStream().map(Replies::nearby).toList();
        return new Result.Surroundings(
                start,
                accounts == null ? json.required("reached").intValue() : accounts.size(),
                json.required("complete").booleanValue(),
                json.required("tags")
                        .path(Tagger.TAG)
                        .valueStream()
                        .map(JsonNode::intValue)
                        .toList(),
                accounts);
    }

    private static Result.Nearby nearby(JsonNode json) {
        Reply.require(json.path("busy").asBoolean(true), "'busy' is not left out");
        return new Result.Nearby(
                account(json.required("account")),
                json.required("hops").intValue(),
                json.has("busy"),
                json.path("tags")
                        .valueStream()
                        .anyMatch(tag -> tag.stringValue().equals(Tagger.TAG)),
                json.has("via") ? hop(json.required("via")) : null);
    }

    static Result ringHistory(int account, JsonNode json) {
        return new Result.RingHistory(
                account,
                account(json.required("label")),
                number(json, "size"),
                json.required("formed_window").isNull() ? null : number(json, "formed_window"),
                json.required("merges").valueStream().map(Replies::joined).toList(),
                json.required("more").booleanValue(),
                json.required("earliest").booleanValue());
    }

    private static Result.Joined joined(JsonNode json) {
        return new Result.Joined(
                number(json, "window"),
                account(json.required("label")),
                json.required("size").isNull() ? null : number(json, "size"),
                hop(json.required("link")));
    }

    static Event.ListedRetraction retraction(JsonNode json) {
        Long window = json.required("window").isNull() ? null : number(json, "window");
        Reply.require(
                json.required("state").stringValue().equals(window == null ? "pending" : "applied"),
                "the state does not fit the window");
        return new Event.ListedRetraction(
                json.required("id").stringValue(),
                number(json, "until"),
                window,
                json.required("expiry").booleanValue() ? seen(json) : null,
                json.required("forgets_unlinked").booleanValue());
    }

    private static Event.Seen seen(JsonNode json) {
        return new Event.Seen(
                number(json.required("seen"), "from"),
                number(json.required("seen"), "to"),
                json.required("kind").isNull() ? null : json.required("kind").stringValue(),
                json.required("except_kinds")
                        .valueStream()
                        .map(JsonNode::stringValue)
                        .toList());
    }

    static Result busiest(int limit, JsonNode json) {
        var accounts = json.required("accounts")
                .valueStream()
                .map(row -> new Result.Counted(account(row.required("account")), number(row, "links")));
        return new Result.Busiest(limit, number(json, "links"), accounts.toList());
    }

    static List<Result.Change> changes(JsonNode json) {
        return json.required("changes")
                .valueStream()
                .map(row -> new Result.Change(
                        account(row.required("account")),
                        account(row.required("label")),
                        number(row, "size"),
                        account(row.required("previous_label")),
                        number(row, "previous_size")))
                .toList();
    }

    private static Result.Hop hop(JsonNode json) {
        return new Result.Hop(
                account(json.required("src")),
                account(json.required("dst")),
                number(json, "time"),
                json.hasNonNull("kind") ? json.required("kind").stringValue() : "");
    }

    static Digest labels(Reply reply) throws IOException {
        return export(
                reply,
                List.of("account", "label"),
                row -> Digest.labelled(Digest.member(Accounts.number(row.get(0))), Accounts.number(row.get(1))));
    }

    static Digest fullAccounts(Reply reply) throws IOException {
        return export(
                reply,
                List.of("account", "window"),
                row -> Digest.full(Accounts.number(row.get(0)), Long.parseLong(row.get(1))));
    }

    static Digest links(Reply reply) throws IOException {
        return export(
                reply,
                List.of("src", "dst", "time", "kind"),
                row -> Digest.link(
                        Accounts.number(row.get(0)),
                        Accounts.number(row.get(1)),
                        Long.parseLong(row.get(2)),
                        row.get(3)));
    }

    static Digest merges(Reply reply) throws IOException {
        return export(
                reply,
                List.of("old_label", "label", "size"),
                row -> Digest.merge(
                        Accounts.number(row.get(0)), Accounts.number(row.get(1)), Long.parseLong(row.get(2))));
    }

    /** Parses an export of merges or, given the header of splits, one of splits. The sizes of splits are 0. */
    static Result.Labelled rows(Reply reply, String... header) throws IOException {
        var accounts = new IntArrayList();
        var labels = new IntArrayList();
        var sizes = new LongArrayList();
        var _ = export(reply, List.of(header), row -> {
            accounts.add(Accounts.number(row.get(0)));
            labels.add(row.get(1).isEmpty() ? Accounts.NONE : Accounts.number(row.get(1)));
            sizes.add(row.size() > 2 ? Long.parseLong(row.get(2)) : 0);
            return 0;
        });
        return new Result.Labelled(accounts.toIntArray(), labels.toIntArray(), sizes.toLongArray());
    }

    private static Digest export(Reply reply, List<String> header, ToLongFunction<CSVRecord> hash) throws IOException {
        try (CSVParser csv = CSVParser.parse(reply.content(), UTF_8, CSVFormat.RFC4180)) {
            Iterator<CSVRecord> rows = csv.iterator();
            Reply.require(rows.hasNext() && rows.next().toList().equals(header), "the header is not " + header);
            long count = 0;
            long sum = 0;
            for (; rows.hasNext(); count++) {
                CSVRecord row = rows.next();
                Reply.require(row.size() == header.size(), "a row does not match the header");
                sum += hash.applyAsLong(row);
            }
            return new Digest(count, sum);
        }
    }
}
