package dev.windlass.bench.near;

import dev.windlass.bench.check.WrongAnswer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Searches a {@link PaymentHistory} in the heap, and compares a cluster's answers with that. Any thread may use it. */
final class NearJudge {
    static final String TAG = "fraud";

    private final PaymentHistory history;
    private final NearBenchmark.Search search;
    private final int[] kinds;

    /** For each account, the index in {@link #payments} at which its payments begin. They are in the order of time. */
    private final int[] starts;

    private final int[] payments;

    /**
     * An account that the search has reached. {@code neighbours} maps each neighbour to the first payment with it, and stops at one
     * more than the maximum degree. It is empty for the furthest accounts.
     */
    private record Reached(int hops, Map<Integer, Integer> neighbours) {}

    NearJudge(PaymentHistory history, NearBenchmark.Search search) {
        this.history = history;
        this.search = search;
        kinds = search.kinds().stream().mapToInt(PaymentHistory.KINDS::indexOf).toArray();
        int[] indexed = IntStream.concat(IntStream.of(0), Arrays.stream(kinds)).toArray();
        starts = new int[PaymentHistory.KINDS.size() * history.idsPerKind + 1];
        payments = new int[history.payments * indexed.length];
        for (int payment = 0; payment < history.payments; payment++) {
            for (int kind : indexed) {
                starts[history.account(payment, kind)]++;
            }
        }
        Arrays.parallelPrefix(starts, Integer::sum);
        for (int payment = history.payments - 1; payment >= 0; payment--) {
            for (int kind : indexed) {
                payments[--starts[history.account(payment, kind)]] = payment;
            }
        }
    }

    /** Checks a reply of {@code near}, and returns how many accounts it has. */
    int checkListed(int start, JsonNode reply) {
        Map<Integer, Reached> truth = search(start, reply.required("window").asLong());
        Map<String, Integer> unlisted = new HashMap<>();
        truth.keySet().forEach(account -> unlisted.put(history.idOf(account), account));
        Map<String, Integer> listed = new HashMap<>();
        for (JsonNode row : reply.required("accounts")) {
            String id = row.required("account").asString();
            int account = Objects.requireNonNullElse(unlisted.remove(id), -1);
            require(account >= 0, "an account is out of reach, or listed twice", reply);
            listed.put(id, account);
            Reached right = Objects.requireNonNull(truth.get(account));
            require(row.required("hops").asInt() == right.hops, "a distance is wrong", reply);
            require(row.has("tags") == history.isFraud(account), "a tag is wrong", reply);
            require(row.has("busy") == isBusy(right) || truth.size() > search.limit(), "'busy' is wrong", reply);
            require(right.hops == 0 || leadsTo(account, row.required("via"), listed, truth), "a link is wrong", reply);
        }
        checkCounts(truth, listed.size(), reply);
        return listed.size();
    }

    /** Checks a result of {@code near-each}, and returns how many accounts it has reached. */
    int checkCounted(int start, long window, JsonNode result) {
        require(
                result.required("account").asString().equals(history.idOf(start))
                        && result.path("window").asLong(-1) == window,
                "it is of another query",
                result);
        checkCounts(search(start, window), result.required("reached").asInt(), result);
        return result.required("reached").asInt();
    }

    private boolean leadsTo(int account, JsonNode via, Map<String, Integer> listed, Map<Integer, Reached> truth) {
        int src = listed.getOrDefault(via.required("src").asString(), -1);
        int dst = listed.getOrDefault(via.required("dst").asString(), -1);
        Reached nearer = truth.get(src == account ? dst : dst == account ? src : -1);
        Integer payment = nearer == null || isBusy(nearer) ? null : nearer.neighbours.get(account);
        return payment != null
                && Objects.requireNonNull(nearer).hops + 1 == Objects.requireNonNull(truth.get(account)).hops
                && via.required("time").asLong() == history.timeOf(payment)
                && via.required("kind").asString().equals(PaymentHistory.KINDS.get(history.kindOf(Math.max(src, dst))));
    }

    /**
     * Checks a reply's counts of accounts and tags. A search that hits its limit may take any accounts of the last distance, so that
     * distance's count of tags is only checked against a bound.
     */
    private void checkCounts(Map<Integer, Reached> truth, int reached, JsonNode reply) {
        boolean isComplete = truth.size() <= search.limit();
        require(reply.required("complete").asBoolean() == isComplete, "'complete' is wrong", reply);
        require(reached == Math.min(truth.size(), search.limit()), truth.size() + " accounts are in reach", reply);
        int[] tagged = new int[search.hops() + 1];
        int last = 0;
        for (Map.Entry<Integer, Reached> each : truth.entrySet()) {
            last = each.getValue().hops;
            tagged[last] += history.isFraud(each.getKey()) ? 1 : 0;
        }
        for (int hops = 0; hops < tagged.length; hops++) {
            int count = reply.required("tags").path(TAG).path(hops).asInt(0);
            require(
                    count == tagged[hops] || (!isComplete && hops == last && count < tagged[hops]),
                    "a count of tags is wrong",
                    reply);
        }
    }

    /** Returns the accounts in reach, the nearest first. It stops after the distance at which they exceed the search's limit. */
    private Map<Integer, Reached> search(int start, long window) {
        int end = history.firstPaymentOf(window + 1);
        Map<Integer, Reached> reached = new LinkedHashMap<>();
        if (starts[start] == starts[start + 1] || payments[starts[start]] >= end) {
            return reached;
        }
        List<Integer> frontier = List.of(start);
        for (int hops = 0; !frontier.isEmpty() && reached.size() <= search.limit(); hops++) {
            List<Integer> next = new ArrayList<>();
            for (int account : frontier) {
                if (!reached.containsKey(account)) {
                    Reached found = new Reached(hops, hops < search.hops() ? neighbours(account, end) : Map.of());
                    reached.put(account, found);
                    next.addAll(isBusy(found) ? List.of() : found.neighbours.keySet());
                }
            }
            frontier = next;
        }
        return reached;
    }

    private Map<Integer, Integer> neighbours(int account, int end) {
        int[] otherKinds = history.kindOf(account) == 0 ? kinds : new int[] {0};
        Map<Integer, Integer> firstPayments = new HashMap<>();
        for (int at = starts[account];
                at < starts[account + 1] && payments[at] < end && firstPayments.size() <= search.maxDegree();
                at++) {
            for (int kind : otherKinds) {
                firstPayments.putIfAbsent(history.account(payments[at], kind), payments[at]);
            }
        }
        return firstPayments;
    }

    private boolean isBusy(Reached account) {
        return account.neighbours.size() > search.maxDegree();
    }

    private static void require(boolean holds, String otherwise, JsonNode reply) {
        if (!holds) {
            throw new WrongAnswer(otherwise + ": " + reply);
        }
    }
}
