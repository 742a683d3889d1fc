package dev.windlass.server.endpoints;

import dev.windlass.components.ComponentsJob;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.Labels;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.links.JsonValues;
import dev.windlass.server.text.Excerpts;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Looks up the label and the size of accounts' components. */
record Accounts(Backend backend) {
    private static final int MAX_LOOKUP = 100_000;

    /** What one account of an answer can take, with its id or label, as it is gathered from the partitions. */
    static final int BYTES_PER_RESULT = 2 * AccountId.MAX_BYTES;

    private record Found(long window, Labels labels) {}

    void one(Call call, Reply reply) {
        AccountId account = call.argument(AccountId::parse);
        Found found = find(call, AccountIds.of(account));
        if (found.labels().sizes()[0] == 0) {
            throw unseen(account, found.window());
        }
        reply.writeJson(json -> {
            json.writeStartObject().writeNumberProperty("window", found.window());
            writeResult(found.labels(), 0, json);
            json.writeEndObject();
        });
    }

    void lookup(Call call, Reply reply) {
        AccountIds accounts = call.jsonField("accounts", Accounts::readIds);
        call.reserve((long) accounts.size() * BYTES_PER_RESULT);
        Found found = find(call, accounts);
        reply.writeJson(json -> {
            json.writeStartObject()
                    .writeNumberProperty("window", found.window())
                    .writeArrayPropertyStart("results");
            for (int i = 0; i < accounts.size(); i++) {
                json.writeStartObject();
                writeResult(found.labels(), i, json);
                json.writeEndObject();
            }
            json.writeEndArray().writeEndObject();
        });
    }

    private Found find(Call call, AccountIds accounts) {
        ComponentsJob job = backend.requireComponents();
        return backend.read(
                call, window -> new Found(window.window(), job.reader(window).lookup(accounts)));
    }

    /** The {@code window} field tells this 404 from that for a window which is not published. */
    static Problem unseen(AccountId account, long window) {
        String detail = "No link up to window " + window + " names the account " + Excerpts.quote(account.toString());
        return new Problem(404, detail).with("window", window);
    }

    /** Returns the distinct ids of a body like that of a lookup, in their order. */
    static Set<AccountId> setInBody(Call call) {
        AccountIds ids = call.jsonField("accounts", Accounts::readIds);
        call.reserve((long) ids.size() * BYTES_PER_RESULT);
        return IntStream.range(0, ids.size()).mapToObj(ids::get).collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private static AccountIds readIds(JsonParser array) {
        if (array.currentToken() != JsonToken.START_ARRAY) {
            throw new IllegalArgumentException("accounts must be an array of ids");
        }
        AccountIds ids = new AccountIds();
        while (array.nextToken() != JsonToken.END_ARRAY) {
            if (ids.size() == MAX_LOOKUP) {
                throw new Problem(413, "One call takes at most " + MAX_LOOKUP + " accounts");
            }
            ids.add(JsonValues.account("accounts[" + ids.size() + "]", array));
        }
        return ids;
    }

    private static void writeResult(Labels found, int i, JsonGenerator json) {
        long size = found.sizes()[i];
        json.writeStringProperty("account", found.accounts().get(i).toString())
                .writeStringProperty(
                        "label", size == 0 ? null : found.labels().get(i).toString())
                .writeNumberProperty("size", size);
    }
}
