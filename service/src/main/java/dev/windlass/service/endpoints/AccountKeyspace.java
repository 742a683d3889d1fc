package dev.windlass.service.endpoints;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.resp.Keyspace;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/** Accounts as the keys of the Redis protocol. Each one's value is the reply of {@code GET /v1/accounts/ID}. */
record AccountKeyspace(Backend backend, Components components) implements Keyspace {
    /** The most bytes of one account's answer in a message: a ring's label, and its counts of 64 tags with the longest names. */
    private static final int MOST_BYTES_PER_ANSWER = 5 << 10;

    /** The heap for one key: its id in a batch, its rows in messages, and its part of a reply that is being written. */
    private static final int BYTES_PER_KEY = 3 * AccountId.MAX_BYTES;

    @Override
    public Keys newKeys() {
        return new Ids(new AccountIds());
    }

    private final class Ids implements Keys {
        private final AccountIds accounts;

        Ids(AccountIds accounts) {
            this.accounts = accounts;
        }

        @Override
        public int size() {
            return accounts.size();
        }

        @Override
        public void add(byte[] bytes, int offset, int length) {
            accounts.addSpelled(bytes, offset, length);
        }

        @Override
        public void truncate(int size) {
            accounts.truncate(size);
        }

        @Override
        public long mostBytes() {
            return (long) size() * (BYTES_PER_KEY + MOST_BYTES_PER_ANSWER);
        }

        @Override
        public byte[] toJson() {
            ByteArrayOutputStream text = new ByteArrayOutputStream();
            try (JsonGenerator json = JsonMapper.shared().createGenerator(text)) {
                json.writeStartObject().writeArrayPropertyStart("accounts");
                for (int index = 0; index < size(); index++) {
                    Accounts.writeId(accounts, index, json);
                }
                json.writeEndArray().writeEndObject();
            }
            return text.toByteArray();
        }

        @Override
        public CompletableFuture<Values> read(int lookups) {
            return components.lookUpLatest(accounts, lookups).thenApply(Found::new);
        }
    }

    private final class Found implements Values {
        private final LookupBatches.Share share;
        private final long asOf;

        Found(LookupBatches.Share share) {
            this.share = share;
            this.asOf = backend.settings().startOf(share.window() + 1);
        }

        @Override
        public long window() {
            return share.window();
        }

        /** Counts the whole shared batch, and not only this caller's part, since a slow reader keeps all of it in the heap. */
        @Override
        public long bytes() {
            int all = share.all().tags().size();
            return (long) all * (BYTES_PER_KEY + share.batch().longestBytes());
        }

        @Override
        public @Nullable RuntimeException failureIn(int from, int to) {
            return share.failureIn(from, to);
        }

        @Override
        public boolean has(int key) {
            return share.all().labels().sizes()[share.from() + key] > 0;
        }

        @Override
        public void write(int key, JsonGenerator json) {
            Accounts.writeOne(share.window(), asOf, share.all(), share.from() + key, json);
        }
    }
}
