package dev.windlass.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Connector;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits and answers the requests of all {@link QuickConnection}s, under the same guards and limits as the {@link Router}. */
final class QuickCalls {
    private static final Logger LOG = LoggerFactory.getLogger(QuickCalls.class);

    /**
     * If at least this many reads arrive together, their replies are written by the thread that read the requests.
     * With fewer, that thread would have to be woken for each.
     */
    private static final int CROWD = 24;

    private final Queue<QuickParser> spareParsers = new ConcurrentLinkedQueue<>();
    private final Supplier<QuickParser> newParser;
    private final SiteGuard sites;
    private final Guard guard;
    private final MemoryAccount memory;
    private final AuditedReplies auditedReplies;
    private final RequestObserver observer;

    /** One connection. For each request that is accepted, {@code beginAnswer} is called once, and then {@code reply}. */
    record Client(
            Connector connector,
            String address,
            boolean isSecure,
            Executor reader,
            Runnable beginAnswer,
            Replier reply) {}

    interface Replier {
        void send(ByteBuffer bytes, boolean isLast);
    }

    QuickCalls(
            Supplier<QuickParser> newParser,
            SiteGuard sites,
            Guard guard,
            MemoryAccount memory,
            AuditedReplies auditedReplies,
            RequestObserver observer) {
        this.newParser = newParser;
        this.sites = sites;
        this.guard = guard;
        this.memory = memory;
        this.auditedReplies = auditedReplies;
        this.observer = observer;
    }

    QuickParser borrowParser() {
        return Objects.requireNonNullElseGet(spareParsers.poll(), newParser);
    }

    void giveBack(QuickParser parser) {
        spareParsers.add(parser);
    }

    /**
     * Starts to answer a request without a thread, and tells whether it did. It does not if that would mean
     * waiting, for memory or for a token to be checked.
     */
    boolean take(QuickParser.Parsed request, Client client) {
        Route route = request.match().route();
        Guard.Arrival arrival = new Guard.Arrival(
                route.access(),
                client.address(),
                request.method(),
                request.target(),
                request.headers().get(HttpHeader.AUTHORIZATION),
                request.headers().get("Idempotency-Key"));
        Guard.Visit visit =
                sites.allows(client.isSecure(), request.host(), request.headers()) ? guard.tryAdmit(arrival) : null;
        if (visit == null) {
            return false;
        }
        Reservation room = memory.openGauge(route.lane().use());
        Answer answer = new Answer(request, client, visit, room);
        CompletableFuture<QuickReply> outcome = room.tryResize(CallRoom.WAITING_CALL_BYTES)
                ? answer.start(
                        Sender.of(request.match(), arrival, request.headers().get(Sender.WRITER_HEADER), -1))
                : null;
        if (outcome == null) {
            answer.release();
            return false;
        }
        client.beginAnswer().run();
        var _ = outcome.handle(answer::end);
        return true;
    }

    /** One request, from its admission to its reply. */
    private final class Answer {
        private final QuickParser.Parsed request;
        private final Client client;
        private final Guard.Visit visit;
        private final Reservation room;
        private final StringBuilder ownHeaders = new StringBuilder(64);
        private Lane.@Nullable Pass pass;
        private @Nullable QuickCall call;

        Answer(QuickParser.Parsed request, Client client, Guard.Visit visit, Reservation room) {
            this.request = request;
            this.client = client;
            this.visit = visit;
            this.room = room;
        }

        @Nullable
        CompletableFuture<QuickReply> start(Sender sender) {
            Route.Quick quick = request.quick();
            try {
                pass = quick.lane().enterWithoutThread(sender);
                call = new QuickCall(request, visit, room, LimitedConnector.pausesOf(client.connector()), ownHeaders);
                call.requireOnlyParameters(quick.parameters());
                return quick.endpoint().start(call);
            } catch (RuntimeException | Error e) {
                return CompletableFuture.failedFuture(e);
            }
        }

        void release() {
            room.close();
            if (pass != null) {
                pass.close();
            }
        }

        boolean end(@Nullable QuickReply answer, @Nullable Throwable failure) {
            QuickReply reply = answer != null ? answer : QuickReply.of(problemOf(Objects.requireNonNull(failure)));
            if (visit.equals(Guard.Visit.UNWATCHED)) {
                sendUnaudited(reply);
            } else if (reply.status() == HttpStatus.OK_200) {
                auditedReplies.add(visit::prepareSending, () -> send(ifLetGo(reply)));
            } else {
                auditedReplies.add(() -> {}, () -> send(noted(reply)));
            }
            return true;
        }

        /**
         * Sends a reply. Most answers arrive on the cluster network's thread, which would hold up other nodes' lookups if it wrote a
         * crowd of replies itself.
         */
        private void sendUnaudited(QuickReply reply) {
            if (pass != null && pass.company >= CROWD && request.match().route().isRead()) {
                client.reader().execute(() -> send(reply));
            } else {
                send(reply);
            }
        }

        private QuickReply ifLetGo(QuickReply reply) {
            try {
                visit.beforeSending();
                return reply;
            } catch (RuntimeException e) {
                return noted(QuickReply.of(problemOf(e)));
            }
        }

        private QuickReply noted(QuickReply refusal) {
            visit.onFailure(refusal.status());
            return refusal;
        }

        private Problem problemOf(Throwable failure) {
            return switch (failure) {
                case CompletionException wrapper
                when wrapper.getCause() != null -> problemOf(Objects.requireNonNull(wrapper.getCause()));
                case Problem problem -> problem;
                case EngineException refusal -> call == null ? Problem.of(refusal) : call.problemOf(refusal);
                default -> {
                    LOG.error("Could not answer {}", request.match().name(), failure);
                    yield new Problem(HttpStatus.INTERNAL_SERVER_ERROR_500, "Internal error: " + failure);
                }
            };
        }

        private void send(QuickReply reply) {
            release();
            boolean isLast = request.isLast() || reply.isClosing();
            byte[] head = headOf(reply, isLast).getBytes(ISO_8859_1);
            byte[] whole = Arrays.copyOf(head, head.length + reply.body().length);
            System.arraycopy(reply.body(), 0, whole, head.length, reply.body().length);
            observer.answered(request.match().name(), reply.status(), System.nanoTime() - request.beginNanos());
            client.reply().send(ByteBuffer.wrap(whole), isLast);
        }

        private String headOf(QuickReply reply, boolean isLast) {
            StringBuilder ofRoute = new StringBuilder(64);
            request.match()
                    .route()
                    .replyHeaders()
                    .get()
                    .forEach((name, value) ->
                            ofRoute.append(name).append(": ").append(value).append("\r\n"));
            return "HTTP/1.1 " + reply.status() + " " + HttpStatus.getMessage(reply.status())
                    + "\r\nDate: "
                    + client.connector().getServer().getDateField().getValue()
                    + "\r\nCache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n"
                    + ofRoute
                    + (reply.status() == HttpStatus.OK_200 ? ownHeaders.toString() : "")
                    + (reply.isTemporary() ? "Retry-After: " + Exchange.RETRY_AFTER_SECONDS + "\r\n" : "")
                    + (isLast ? "Connection: close\r\n" : "")
                    + "Content-Type: " + reply.mediaType()
                    + "\r\nContent-Length: " + reply.body().length + "\r\n\r\n";
        }
    }
}
