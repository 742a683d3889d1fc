package dev.windlass.service.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Rows;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.removal.Seen;
import dev.windlass.components.contraction.removal.Summary;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.LinkRows;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.input.JsonValues;
import dev.windlass.service.links.JsonAccount;
import dev.windlass.service.lists.DenyList;
import dev.windlass.text.Excerpts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** What a request to retract says. A field that is null counts as missing. */
final class RetractionBody {
    private static final int MAX_ENTRIES = 100_000;
    /** How many copies of the rows are in the heap: as they grow, as they are submitted, and in a frame to another node. */
    private static final int COPIES = 4;

    private static final SeenRange.Bound FROM_THE_START = new SeenRange.Bound("seen.from", 0, /* isDate= */ false);

    private final RetractionRows names = new RetractionRows();
    private @Nullable SeenRange times;
    private @Nullable String kind;
    private String reason = "";
    private @Nullable Long until;
    private boolean hasList;
    private boolean hasDeny;
    private boolean denies;

    /** The request's first accounts, up to as many as the deny-list takes. */
    private final List<String> firstAccounts = new ArrayList<>();

    /** Is also told of each account and each pair in the body's two lists, as they are parsed. */
    private final Entries entries;

    interface Entries {
        default void addAccount(AccountId account) {}

        default void addPair(AccountId src, AccountId dst, @Nullable String kind) {}
    }

    RetractionBody(Call call) {
        this(call, new Entries() {});
    }

    RetractionBody(Call call, Entries entries) {
        this.entries = entries;
        call.jsonFieldsWithLongList(Map.of(
                "accounts", unlessNull(array -> readList("accounts", array, this::readAccount)),
                "links", unlessNull(array -> readList("links", array, this::readLink)),
                "seen", unlessNull(this::readTimes),
                "kind", unlessNull(value -> kind = readKind("kind", value)),
                "deny", unlessNull(this::readDeny),
                "until", unlessNull(value -> until = JsonValues.time("until", value)),
                "reason", unlessNull(value -> reason = JsonValues.text("reason", value))));
        if (!hasList && times == null) {
            throw Problem.badRequest("The body needs the field accounts, links or seen");
        }
        if (kind != null && times == null) {
            throw Problem.badRequest(
                    "The field kind goes only with seen. An entry of links may have a kind of its own");
        }
        if (reason.getBytes(UTF_8).length > Summary.MAX_REASON_BYTES) {
            throw Problem.badRequest("The reason may have at most " + Summary.MAX_REASON_BYTES + " bytes");
        }
        if (denies && (times != null || firstAccounts.isEmpty() || firstAccounts.size() < names.size())) {
            throw Problem.badRequest(
                    "The field deny goes only with accounts, 1 to " + DenyList.MAX_ACCOUNTS + " of them");
        }
        if (denies && until != null) {
            throw Problem.badRequest("The field deny does not go with until. Deny the accounts first, with from");
        }
        if (denies) {
            names.markAsDenied();
        }
        call.room().holdOnly(COPIES * names.bytes() + (denies ? Denying.BYTES_PER_CHANGE : 0));
    }

    boolean denies() {
        return denies;
    }

    /** Tells whether the body has a field {@code seen} or {@code deny}, besides its lists of accounts and pairs. */
    boolean hasSeenOrDeny() {
        return times != null || hasDeny;
    }

    /** Returns the {@code until} that the retraction had in the cluster that was backed up, if it is made again in a replay. */
    Optional<Long> until() {
        return Optional.ofNullable(until);
    }

    List<String> accountsToDeny() {
        return List.copyOf(firstAccounts);
    }

    Summary summary() {
        return names.summary(
                times == null ? null : Seen.of(times.from().millis(), times.to().millis(), kind), reason);
    }

    Optional<SeenRange> range() {
        return Optional.ofNullable(times);
    }

    Rows rows(long serial) {
        return names.toRows(0, serial, summary());
    }

    private static Consumer<JsonParser> unlessNull(Consumer<JsonParser> reader) {
        return value -> {
            if (value.currentToken() != JsonToken.VALUE_NULL) {
                reader.accept(value);
            }
        };
    }

    private void readList(String field, JsonParser array, BiConsumer<String, JsonParser> reader) {
        if (array.currentToken() != JsonToken.START_ARRAY) {
            throw new IllegalArgumentException(field + " must be an array");
        }
        hasList = true;
        for (int index = 0; array.nextToken() != JsonToken.END_ARRAY; index++) {
            if (names.size() == MAX_ENTRIES) {
                throw new Problem(413, "One retraction takes at most " + MAX_ENTRIES + " accounts and links in all");
            }
            reader.accept(field + "[" + index + "]", array);
        }
    }

    private void readAccount(String place, JsonParser value) {
        AccountId account = JsonAccount.read(place, value);
        names.addAccount(account);
        entries.addAccount(account);
        if (firstAccounts.size() < DenyList.MAX_ACCOUNTS) {
            firstAccounts.add(account.toString());
        }
    }

    private void readDeny(JsonParser value) {
        if (!value.currentToken().isBoolean()) {
            throw new IllegalArgumentException("deny must be true or false");
        }
        denies = value.getBooleanValue();
        hasDeny = true;
    }

    private void readLink(String place, JsonParser object) {
        AccountId src = null;
        AccountId dst = null;
        String only = null;
        for (String field = firstField(place, object); field != null; field = nextField(object)) {
            switch (field) {
                case "src" -> src = JsonAccount.read(place + ".src", object);
                case "dst" -> dst = JsonAccount.read(place + ".dst", object);
                case "kind" ->
                    only = object.currentToken() == JsonToken.VALUE_NULL ? null : readKind(place + ".kind", object);
                default -> throw unknown(place, field, "src, dst and kind");
            }
        }
        if (src == null || dst == null) {
            throw new IllegalArgumentException(place + " needs the fields src and dst");
        }
        names.addPair(src, dst, only);
        entries.addPair(src, dst, only);
    }

    private void readTimes(JsonParser object) {
        SeenRange.Bound from = FROM_THE_START;
        SeenRange.Bound to = null;
        for (String field = firstField("seen", object); field != null; field = nextField(object)) {
            switch (field) {
                case "from" ->
                    from = object.currentToken() == JsonToken.VALUE_NULL
                            ? FROM_THE_START
                            : readBound("seen.from", object);
                case "to" -> to = readBound("seen.to", object);
                default -> throw unknown("seen", field, "from and to");
            }
        }
        if (to == null) {
            throw new IllegalArgumentException("seen needs the field to");
        }
        times = new SeenRange(from, to);
    }

    private static SeenRange.Bound readBound(String place, JsonParser value) {
        return new SeenRange.Bound(
                place, JsonValues.time(place, value), value.getString().contains(":"));
    }

    private static String readKind(String place, JsonParser value) {
        String text = JsonValues.text(place, value);
        try {
            var _ = LinkRows.kindOf(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(place + ": " + e.getMessage(), e);
        }
        return text;
    }

    private static @Nullable String firstField(String place, JsonParser object) {
        if (object.currentToken() != JsonToken.START_OBJECT) {
            throw new IllegalArgumentException(place + " must be an object");
        }
        return nextField(object);
    }

    /** Leaves the parser on the field's value. */
    private static @Nullable String nextField(JsonParser object) {
        String name = object.nextName();
        if (name != null) {
            object.nextToken();
        }
        return name;
    }

    private static IllegalArgumentException unknown(String place, String field, String known) {
        return new IllegalArgumentException(
                place + " has the field " + Excerpts.quote(field) + ", and takes only " + known);
    }
}
