package dev.windlass.checker.record;

import dev.windlass.checker.history.Result;
import dev.windlass.checker.traffic.Accounts;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** The request and the reply of a retraction's preview. */
final class PreviewJson {
    private PreviewJson() {}

    static Map<String, ?> body(List<Integer> accounts, List<Result.Pair> pairs) {
        return Map.of(
                "accounts",
                accounts.stream().map(Accounts::id).toList(),
                "links",
                pairs.stream().map(PreviewJson::fieldsOf).toList());
    }

    static Result result(List<Integer> accounts, List<Result.Pair> pairs, JsonNode json) {
        return new Result.Preview(
                accounts,
                pairs,
                json.required("links").isNull() ? null : json.required("links").intValue(),
                json.required("complete").booleanValue(),
                json.required("pieces")
                        .valueStream()
                        .map(piece -> new Result.Piece(
                                Replies.account(piece.required("label")), Replies.number(piece, "size")))
                        .toList(),
                Replies.number(json, "rest"));
    }

    private static Map<String, String> fieldsOf(Result.Pair pair) {
        String src = Accounts.id(pair.src());
        String dst = Accounts.id(pair.dst());
        return pair.kind() == null
                ? Map.of("src", src, "dst", dst)
                : Map.of("src", src, "dst", dst, "kind", pair.kind());
    }
}
