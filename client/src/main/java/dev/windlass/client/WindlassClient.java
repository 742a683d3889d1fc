package dev.windlass.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * A connection to one cluster, through any of its nodes.
 *
 * <h2>Threads</h2>
 *
 * One client serves a whole program. Any number of threads, virtual ones too, may call it at once, and each call blocks
 * until it has an answer. An interrupt ends a call with a {@link WindlassException} and leaves the thread's flag set.
 *
 * <h2>Retries</h2>
 *
 * After a time-out, a broken connection, 429 or 503, a call is sent again unchanged, to the next node, until the
 * {@linkplain ClientOptions#patience patience} runs out. No node is asked before its {@code Retry-After} has passed, and
 * after a 429 the call waits that long whichever node is next. A node that did not answer is passed over, while there are
 * others, until its {@code /health} answers. Any other error is thrown at once.
 *
 * <p>A retry never counts a link twice, because a {@link Batch} carries its key. If {@link #send} throws with the status
 * {@link WindlassException#NO_ANSWER}, the batch may or may not be in: send the same one again, within the hour, to learn
 * which.
 *
 * <h2>Windows wait for it</h2>
 *
 * With {@link #startWriting}, {@link #writer} or its first batch, the client becomes a named writer. A link that the program hands over within the cluster's grace is then never
 * late, however long the cluster delays it or the batches, lookups and changes of tags that it is queued behind. Other calls count only on a thread that writes.
 * Close the client, or windows wait 30 seconds for it.
 */
public final class WindlassClient implements AutoCloseable {
    /** The longest that one request asks a node to wait. A node limits that time, and a dead node is noticed only when it is over. */
    private static final Duration MAX_HOLD = Duration.ofSeconds(10);

    private static final int NOT_FOUND = 404;

    /** This many lookups in past windows fit one request, whatever their ids. */
    private static final int PAST_LOOKUPS_AT_ONCE = 20_000;

    /**
     * The time allowed for one request of lookups in the past. Each window in it takes a few rounds of questions, and its old values
     * are read from disk.
     */
    private static final Duration PAST_LOOKUPS_TIME = Duration.ofMinutes(1);

    /** The most queries, and the most accounts to find, in one call of {@link #nearEach}. Both are half of what a node accepts. */
    private static final int NEAR_QUERIES_AT_ONCE = 5_000;

    private static final int NEAR_ACCOUNTS_AT_ONCE = 5_000_000;

    private record PastLookups(List<PastLookup> results) {}

    private record PastNears(List<PastNear> results) {}

    private final ClientOptions options;
    private final Nodes nodes;
    private final Transport transport;
    private final AutomaticWriter automaticWriter;
    private final LookupPipeline lookups;
    private final AtomicBoolean hasLookedUp = new AtomicBoolean();

    /** Takes the URLs of some of the nodes, and connects only when it is called. */
    public WindlassClient(List<URI> urls, ClientOptions options) {
        this.options = options;
        nodes = new Nodes(urls);
        transport = new Transport(nodes, options);
        automaticWriter = new AutomaticWriter(transport, options, this::recentStatus, AutomaticWriter.IDLE_LIMIT);
        // Each client shuffles the nodes in its own fixed order, so that many clients spread over all nodes.
        long order = new SplittableRandom().nextLong();
        lookups = new LookupPipeline(
                () -> nodes.urls().stream()
                        .sorted(Comparator.comparingLong(
                                url -> new SplittableRandom(order + url.hashCode()).nextLong()))
                        .toList(),
                new Login(options.token(), options.tls()),
                transport.cluster());
    }

    public WindlassClient(URI... urls) {
        this(List.of(urls), ClientOptions.defaults());
    }

    /** Returns how the cluster is doing. The client also learns the other nodes from it, and uses them from then on. */
    public Status status() {
        return askFor(Call.get("/v1/status"));
    }

    /**
     * Like {@link #status}, without waiting for each node's next heartbeat. It may not show a failure from just before the call, so do not
     * take a disk away on its word.
     */
    public Status recentStatus() {
        return askFor(Call.get("/v1/status").with("recent", true));
    }

    private Status askFor(Call call) {
        Status status = transport.json(call, Status.class);
        if (status.windowMs() < 1) {
            throw new WindlassException(WindlassException.NO_ANSWER, "The status is not from a Windlass node", null);
        }
        nodes.learn(status.nodes().stream()
                .filter(node -> !"retired".equals(node.state()))
                .map(Status.Node::url)
                .filter(Objects::nonNull)
                .toList());
        return status;
    }

    /**
     * From now on, calls are refused with a 412 unless the cluster has this {@link Status#clusterId}. Without this method, the
     * client keeps to the cluster that answers it first.
     */
    public void stayWith(String clusterId) {
        transport.cluster().stayWith(clusterId);
    }

    /**
     * Makes the client a named writer from now until it is closed. Call it before stamping the first link for {@link #send}: the first batch does the same, but
     * that takes a new JVM half a second or more, in which a short grace may run out. {@link ClientOptions#onWriterFailure} hears of a refusal.
     */
    public void startWriting() {
        automaticWriter.register(options.patience());
    }

    /** Sends a batch, and returns once its verdict is durable. */
    public Verdict send(Batch batch) {
        return send(batch.call());
    }

    private Verdict send(Call batch) {
        return batch.headers().containsKey(Call.WRITER)
                ? transport.json(batch, Verdict.class)
                : automaticWriter.begin().send(batch, () -> BatchTimes.of(batch));
    }

    /**
     * Looks up 1 to 1,000 accounts in the latest window, and returns at once. If a node fails, another is asked well before the
     * deadline. Once the deadline has passed, the future fails with a {@link WindlassException}. It completes on one of the client's
     * threads, so dependent actions must not block.
     *
     * <p>It uses the nodes' port for the Redis protocol, which is their HTTP port plus 7, and so must reach them without an HTTP
     * proxy.
     */
    public CompletableFuture<LatestAccounts> lookupAsync(List<String> ids, Duration deadline) {
        if (!hasLookedUp.get() && hasLookedUp.compareAndSet(false, true)) {
            Thread.ofVirtual().start(Transport.inBackground(this::learnNodes));
        }
        return automaticWriter.waitingFor(lookups.lookUp(ids, deadline));
    }

    private void learnNodes() {
        try {
            var _ = recentStatus();
        } catch (WindlassException _) {
            // Without a status, lookups use just the nodes that were given, and report any error themselves.
        }
    }

    /**
     * Returns the {@linkplain Batch#inTurn turn}, or sequence number, of the batch whose verdict a key holds. The
     * number is 0 if there is none.
     */
    public Turn turnOf(String key) {
        return transport.json(Call.get("/v1/keys/" + Call.escape(key)), Turn.class);
    }

    /** Like {@link #turnOf}, with the links that the key's batch left out. */
    public KeyState stateOf(String key) {
        return transport.json(Call.get("/v1/keys/" + Call.escape(key)), KeyState.class);
    }

    /**
     * Returns the terms under which the batch with an idempotency key was judged. The cluster keeps them only for a key that was
     * sent with a turn.
     */
    public Optional<VerdictTerms> termsOf(String key) {
        try {
            return Optional.of(
                    transport.json(Call.get("/v1/keys/" + Call.escape(key) + "/verdict"), VerdictTerms.class));
        } catch (WindlassException e) {
            if (e.status() != NOT_FOUND) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Streams the links that a window has accepted so far, in any order, also before it is published. Close the stream. */
    public Stream<Link> acceptedLinks(long window) {
        return WindowReader.linksIn(
                transport.export(Call.get("/v1/accepted-links").with("window", window)));
    }

    /** Returns a window before which no link was sent to this cluster. It still holds after those windows have expired. */
    public long emptyBefore() {
        record Start(long emptyBefore) {}
        return transport.json(Call.get("/v1/status"), Start.class).emptyBefore();
    }

    /**
     * Returns a writer that gathers single links into batches. It first {@linkplain #startWriting starts writing}, and waits for that as long as for one attempt.
     *
     * @param onRejection told of each link that the cluster rejects, one at a time, on a thread of the writer's. It must not call the writer.
     */
    public LinkWriter writer(BiConsumer<Link, Verdict.Rejection> onRejection) {
        automaticWriter.register(options.attemptTimeout());
        return new LinkWriter(automaticWriter::begin, onRejection);
    }

    /** Returns the calls that list named writers, and that run one by hand. */
    public Writers writers() {
        return new Writers(transport);
    }

    /** Returns the calls that add, retire, replace and restart nodes. */
    public NodeChanges nodes() {
        return new NodeChanges(transport);
    }

    /** Returns the calls that feed, read and cancel any job. */
    public JobClient job() {
        return new JobClient(transport, this::send);
    }

    /**
     * Tells a restored cluster that this client has the verdicts of all its links before a time. Without this call, windows wait until the
     * client is closed or has {@linkplain #caughtUp caught up}. On any other cluster it does nothing.
     */
    public void replayedUntil(long time) {
        automaticWriter.noteSentUntil(time);
    }

    /**
     * Tells a restored cluster that this client has no more old links to send, so that windows wait only for those of the present. On
     * any other cluster it does nothing.
     */
    public void caughtUp() {
        automaticWriter.noteCaughtUp();
    }

    /**
     * Closes every window that ends at or before a time. This needs the manual clock, and never moves it back. In a restored cluster
     * it needs the role admin, and also confirms that all senders have registered. There it gets a 409 if the time is after another
     * writer's mark.
     */
    public void advanceWatermark(long time) {
        replayedUntil(time);
        transport.json(Call.postJson("/v1/watermark", Map.of("time", time)), Object.class);
    }

    /**
     * Ends a backfill or a replay: from now on the wall clock closes the windows. In a restored cluster it also confirms that all
     * senders have registered, and gets a 409 while another writer is over a minute behind.
     */
    public void useWallClock() {
        automaticWriter.noteCaughtUp();
        transport.json(Call.postJson("/v1/clock", Map.of("mode", "wall")), Object.class);
    }

    /**
     * Keeps the wall clock from closing the window of a time, and any later one, for a sender that is behind. Call it
     * again to move the hold on or to renew it. It never moves back.
     *
     * @param name 1 to 128 ASCII letters, digits, - and _. A point and up to 64 more name a part, which moves by itself.
     * @param ttl when the hold expires, from 5 seconds to an hour
     */
    public void hold(String name, long time, Duration ttl) {
        transport.json(Call.post(holdPath(name)).with("time", time).with("ttl", ttl.toMillis() + "ms"), Object.class);
    }

    /** Ends a hold, if there is one of that name, and all its parts. */
    public void releaseHold(String name) {
        transport.json(Call.delete(holdPath(name)), Object.class);
    }

    private static String holdPath(String name) {
        return Call.HOLDS + Call.escape(name);
    }

    public BackupClient backups() {
        return new BackupClient(transport);
    }

    public MoveClient moves() {
        return new MoveClient(transport);
    }

    public Tokens tokens() {
        return new Tokens(transport);
    }

    /** Returns the latest published window. If there is none yet, that is a 404. */
    public WindowReader latest() {
        return new WindowReader(transport, transport.json(Call.get("/v1/windows/latest"), Window.class));
    }

    /** Returns the window that holds a time, in milliseconds since 1970. If it is not published yet, that is a 404. */
    public WindowReader at(long time) {
        return new WindowReader(
                transport, transport.json(Call.get("/v1/windows/latest").with("at", time), Window.class));
    }

    /** Returns the last window that ends at or before a time, which so holds no later link. If it is not published yet, that is a 404. */
    public WindowReader before(long time) {
        return new WindowReader(
                transport, transport.json(Call.get("/v1/windows/latest").with("before", time), Window.class));
    }

    /** Looks up as many as 100,000 accounts in the latest window, with one request. This is the call for scoring a payment. */
    public Lookup lookup(List<String> accounts) {
        return transport.json(AccountList.post("/v1/lookup", accounts), Lookup.class);
    }

    /** Answers any number of queries in order, each from its own window. Those that are near in time are fastest side by side. */
    public List<PastLookup> lookupEach(List<PastLookup.Query> queries) {
        List<PastLookup> results = new ArrayList<>(queries.size());
        for (int from = 0; from < queries.size(); from += PAST_LOOKUPS_AT_ONCE) {
            var some = queries.subList(from, Math.min(queries.size(), from + PAST_LOOKUPS_AT_ONCE));
            Call call =
                    Call.postJson("/v1/lookup-each", Map.of("queries", some)).taking(PAST_LOOKUPS_TIME);
            results.addAll(transport.json(call, PastLookups.class).results());
        }
        return results;
    }

    /** Like {@link #lookupEach}, but counts the accounts and tags that were near each account. */
    public List<PastNear> nearEach(List<PastLookup.Query> queries, Search search) {
        int atOnce = Math.clamp(NEAR_ACCOUNTS_AT_ONCE / Math.max(1, search.limit()), 1, NEAR_QUERIES_AT_ONCE);
        List<PastNear> results = new ArrayList<>(queries.size());
        for (int from = 0; from < queries.size(); from += atOnce) {
            Map<String, Object> body = Map.of(
                    "queries", queries.subList(from, Math.min(queries.size(), from + atOnce)),
                    "hops", search.hops(),
                    "kinds", search.kinds(),
                    "max_degree", search.maxDegree(),
                    "limit", search.limit());
            Call call = Call.postJson("/v1/near-each", body).taking(PAST_LOOKUPS_TIME);
            results.addAll(transport.json(call, PastNears.class).results());
        }
        return results;
    }

    public Retractions retractions() {
        return new Retractions(transport);
    }

    /** Returns the tag of a name, which has 1 to 64 ASCII letters, digits, - and _. A cluster has at most 64. */
    public Tag tag(String name) {
        return new Tag(transport, name);
    }

    /** Returns a window, after waiting up to {@code wait} for it to be published. If it is not by then, that is a 404. */
    public WindowReader window(long window, Duration wait) {
        long start = System.nanoTime();
        while (true) {
            Duration left = wait.minusNanos(System.nanoTime() - start);
            boolean last = left.compareTo(MAX_HOLD) <= 0;
            try {
                Call call = Call.get("/v1/windows/" + window).holding(last ? left : MAX_HOLD);
                return new WindowReader(transport, transport.json(call, Window.class));
            } catch (WindlassException e) {
                if (last || e.status() != NOT_FOUND) {
                    throw e;
                }
            }
        }
    }

    public DenyList denyList() {
        return new DenyList(transport);
    }

    /** Returns the watchlist of a name, which need not exist yet. A name has 1 to 64 ASCII letters, digits, - and _. */
    public Watchlist watchlist(String name) {
        return new Watchlist(transport, name);
    }

    /** Returns the name, size and owner of every watchlist. */
    public List<Watchlist.Summary> watchlists() {
        return Watchlist.all(transport);
    }

    /** Ends the calls that are under way, which throw. Close any {@link LinkWriter} first. */
    @Override
    public void close() {
        lookups.close();
        transport.stopRetrying();
        automaticWriter.close();
        transport.close();
    }
}
