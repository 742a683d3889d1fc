package dev.windlass.components.contraction.near;

import static dev.windlass.components.contraction.near.NeighbourQuery.FIRST;
import static dev.windlass.components.contraction.near.NeighbourQuery.NUMBER;
import static dev.windlass.components.contraction.near.NeighbourQuery.SECOND;
import static dev.windlass.components.contraction.near.NeighbourQuery.TYPE;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Keys;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Completes {@link Visit}s in rounds, each of which puts one {@link NeighbourQuery} to the partitions. Most take one round. A hub's links
 * are spread over the partitions that its owner has marked, which the next round asks. No new visit begins until those have ended, so that
 * the links under way fit in memory.
 *
 * <p>Links of other kinds are passed over in <em>stages</em>. Each partition pauses after so many, and once all have paused or ended, the search is
 * told the sum and may give up. How far a partition gets in one round is a matter of chance, but a stage's end is not, so neither is giving up.
 */
final class NeighbourReads {
    /** What an entry takes as an answer's row, in a frame, and as a neighbour. */
    private static final int BYTES_PER_ENTRY = 256;

    private static final int LEAST_ALLOWANCE = 128;

    /** A question, with its row in the request, in its partition's share, and in a frame. */
    private static final int BYTES_PER_QUESTION = 64 + 3 * NeighbourQuery.REQUEST_WIDTH * Long.BYTES;

    /** A visit's first stage lets each partition pass over so many links. Later ones grow up to the most. */
    static final int FIRST_PASSES = 256;

    private static final int MOST_PASSES = 16_384;
    private static final int PASSES_GROWTH = 4;

    private static final int BYTES_PER_KIND = 250;
    private static final byte[] NO_BYTES = {};

    private final PublishedWindow window;
    private final HeldHeap heap;
    private final List<byte[]> kinds;
    private final int wants;
    private final SortedMap<String, Integer> tagNumbers = new TreeMap<>();
    private final Map<String, String> knownKinds = new HashMap<>();
    private final Set<String> looseKinds = new HashSet<>();

    /** The questions that wait for their visit's next stage. */
    private final Map<Visit, List<Question>> paused = new HashMap<>();

    private ObjLongConsumer<Visit> onPassed = (_, _) -> {};

    /** Takes each link as it arrives. */
    private BiConsumer<Visit, Visit.Neighbour> onLink = this::keep;

    /** One partition's part of a visit. Unless it is the first, it goes on from a value and some bytes. */
    private static final class Question {
        final Visit visit;
        final int partition;
        boolean isFirst;
        long fromValue = Long.MIN_VALUE;
        byte[] fromBytes = NO_BYTES;
        long mayPass;
        boolean isAnswered;

        Question(Visit visit, int partition) {
            this.visit = visit;
            this.partition = partition;
            this.mayPass = visit.mayPass;
        }
    }

    /** {@code wants} has bits of {@link NeighbourQuery#WANTS}. No visit may be of a later window than this one. */
    NeighbourReads(PublishedWindow window, HeldHeap heap, Follow follow, int wants) {
        this.window = window;
        this.heap = heap;
        this.kinds = follow.kinds().stream().map(kind -> kind.getBytes(UTF_8)).toList();
        this.wants = wants | (follow.onlyBinding() ? NeighbourQuery.ONLY_BINDING : 0);
    }

    /** Returns the cluster's tags and their bits, which are known once a visit by id has asked for tags. */
    SortedMap<String, Integer> tagNumbers() {
        return tagNumbers;
    }

    /** Tells whether a link that was read with its kind binds, given the {@link Visit#fullSince} of its ends. */
    boolean binds(Step link, long oneFullSince, long otherFullSince) {
        return !looseKinds.contains(link.kind())
                && Binding.admitsBy(Math.min(oneFullSince, otherFullSince), link.time());
    }

    /** From now on, reports how many links of other kinds each stage has passed over, unless that stage shows its account to be busy. */
    void reportPassedLinksTo(ObjLongConsumer<Visit> listener) {
        onPassed = listener;
    }

    void read(List<Visit> visits) {
        read(visits, _ -> true, _ -> {});
    }

    /**
     * Hands over each visit once it is complete, in any order, and then drops its neighbours. One that is no longer wanted may be left out.
     *
     * @throws MissingLinksException if a visit by id finds that the cluster lacks links
     */
    void read(List<Visit> visits, Predicate<Visit> isWanted, Consumer<Visit> onComplete) {
        heap.add((long) Visit.HEAP_BYTES * visits.size());
        List<Question> fresh = new ArrayList<>(visits.size());
        for (Visit visit : visits) {
            int owner = visit.owner(window.partitions());
            if (visit.onlyNeighbour == Visit.ANY_NEIGHBOUR) {
                newQuestion(visit, owner, fresh).isFirst = true;
            } else {
                // A link is with the account's owner, or with the neighbour's, or both.
                IntStream.of(owner, Keys.addressPartition(visit.onlyNeighbour))
                        .distinct()
                        .forEach(partition -> newQuestion(visit, partition, fresh).fromValue =
                                LinkStore.valueOf(visit.onlyNeighbour));
            }
        }
        while (dropNeedless(fresh, isWanted)) {
            List<Question> further = new ArrayList<>();
            round(fresh, further, onComplete);
            while (dropNeedless(further, isWanted)) {
                round(List.copyOf(further), further, onComplete);
            }
        }
        paused.clear();
        heap.add((long) -Visit.HEAP_BYTES * visits.size());
    }

    /**
     * Like {@link #read}, for visits of {@link Visit#EVERY_LINK}. It keeps no link, and hands over each as it is stored: for every kind, with
     * those from the account to itself, and sometimes twice, with different times. The consumers must not use these same reads.
     */
    void stream(
            List<Visit> visits,
            Predicate<Visit> isWanted,
            BiConsumer<Visit, Visit.Neighbour> links,
            Consumer<Visit> onComplete) {
        onLink = links;
        read(visits, isWanted, onComplete);
        onLink = this::keep;
    }

    private void keep(Visit visit, Visit.Neighbour link) {
        if (link.address() != visit.address) {
            heap.add(Visit.BYTES_PER_LINK);
            visit.add(link);
        }
    }

    /** Tells whether any questions are left. */
    private boolean dropNeedless(List<Question> questions, Predicate<Visit> isWanted) {
        questions.removeIf(question -> {
            if (!question.isAnswered && !question.visit.isBusy && !isWanted.test(question.visit)) {
                forgetNeighbours(question.visit);
                return true;
            }
            return question.isAnswered || question.visit.isBusy;
        });
        return !questions.isEmpty();
    }

    private void round(List<Question> open, List<Question> further, Consumer<Visit> onComplete) {
        List<Question> asked = new ArrayList<>();
        Rows request = requestFor(open, asked);
        long requestBytes = (long) BYTES_PER_QUESTION * asked.size();
        heap.add(requestBytes);
        Set<Visit> unfinished = new LinkedHashSet<>();
        for (Rows answer : window.ask(NeighbourQuery.QUERY, request)) {
            for (int row = 0; row < answer.size(); row++) {
                Question question = asked.get((int) answer.get(row, NUMBER));
                Visit visit = question.visit;
                // Another partition may have shown it to be busy, and it has then been handed over.
                if (!visit.isBusy && take(answer, row, question, further)) {
                    question.isAnswered = true;
                    if (--visit.openQuestions == 0 || visit.isBusy) {
                        unfinished.remove(visit);
                        settle(visit, further, onComplete);
                    } else {
                        unfinished.add(visit);
                    }
                }
            }
        }
        unfinished.forEach(visit -> settle(visit, further, onComplete));
        heap.add(-requestBytes);
    }

    /** Asks each partition for about as much as it can answer, and lists those questions. */
    private Rows requestFor(List<Question> open, List<Question> asked) {
        int[] counts = new int[window.partitions()];
        int partitions = 0;
        for (Question question : open) {
            partitions += counts[question.partition]++ == 0 ? 1 : 0;
        }
        int allowance = Math.clamp(
                window.spareBytes() / BYTES_PER_ENTRY / partitions, LEAST_ALLOWANCE, NeighbourScan.MAX_ALLOWANCE);
        Rows request = new Rows(NeighbourQuery.REQUEST_WIDTH);
        counts = new int[window.partitions()];
        for (Question question : open) {
            if (counts[question.partition] == 0) {
                addRule(question.partition, allowance, request);
            }
            if (counts[question.partition]++ < allowance / NeighbourScan.ENTRIES_PER_QUESTION) {
                addQuestion(question, asked.size(), request);
                asked.add(question);
            }
        }
        return request;
    }

    private void addRule(int partition, int allowance, Rows request) {
        request.add(Keys.address(partition, 0), 0, NeighbourQuery.RULE, allowance, wants);
        for (byte[] kind : kinds) {
            request.appendBytes(new byte[] {(byte) kind.length}, 0, 1);
            request.appendBytes(kind, 0, kind.length);
        }
    }

    private static void addQuestion(Question question, int number, Rows request) {
        Visit visit = question.visit;
        int row = request.add(
                Keys.address(question.partition, 0),
                number,
                NeighbourQuery.BY_ADDRESS,
                visit.window,
                visit.address,
                visit.maxDegree);
        request.set(row, NeighbourQuery.MAY_PASS, question.mayPass);
        if (!question.isFirst) {
            request.set(row, TYPE, NeighbourQuery.FURTHER);
            request.set(row, NeighbourQuery.FROM_VALUE, question.fromValue);
            request.set(
                    row,
                    NeighbourQuery.LAST_VALUE,
                    visit.onlyNeighbour == Visit.ANY_NEIGHBOUR
                            ? Long.MAX_VALUE
                            : LinkStore.valueOf(visit.onlyNeighbour));
            request.set(row, NeighbourQuery.BINDS_BEFORE, visit.fullSince);
            request.appendBytes(question.fromBytes, 0, question.fromBytes.length);
        } else if (visit.id != null) {
            request.set(row, TYPE, NeighbourQuery.BY_ID);
            request.set(row, NeighbourQuery.ACCOUNT, visit.id.key());
            request.appendBytesOf(AccountIds.of(visit.id).rows(), 0);
        }
    }

    /** Tells whether the row ends the answer to its question. */
    private boolean take(Rows answer, int row, Question question, List<Question> further) {
        Visit visit = question.visit;
        long first = answer.get(row, FIRST);
        int type = (int) answer.get(row, TYPE);
        switch (type) {
            case NeighbourQuery.FOUND -> {
                visit.address = first;
                visit.tags = answer.get(row, SECOND);
            }
            case NeighbourQuery.ID -> visit.id = AccountId.read(answer, row, FIRST);
            case NeighbourQuery.FULL_SINCE -> visit.fullSince = first;
            case NeighbourQuery.LINK, NeighbourQuery.LINK_OF_LOOSE_KIND -> {
                String kind = kindIn(answer, row);
                if (type == NeighbourQuery.LINK_OF_LOOSE_KIND) {
                    looseKinds.add(kind);
                }
                onLink.accept(visit, new Visit.Neighbour(first, answer.get(row, SECOND), kind));
            }
            case NeighbourQuery.MARK -> newQuestion(visit, (int) first, further);
            case NeighbourQuery.TAG_NAME -> tagNumbers.put(new String(answer.copyBytes(row), US_ASCII), (int) first);
            case NeighbourQuery.LACKS_LINKS -> throw new MissingLinksException();
            case NeighbourQuery.END -> visit.passed += answer.get(row, SECOND);
            case NeighbourQuery.BUSY -> {
                forgetNeighbours(visit);
                visit.isBusy = true;
            }
            case NeighbourQuery.CUT, NeighbourQuery.PAUSED -> {
                Question rest = new Question(visit, question.partition);
                rest.fromValue = first;
                rest.fromBytes = answer.copyBytes(row);
                rest.mayPass = question.mayPass - answer.get(row, SECOND);
                visit.passed += answer.get(row, SECOND);
                if (type == NeighbourQuery.CUT) {
                    ask(rest, further);
                } else {
                    paused.computeIfAbsent(visit, _ -> new ArrayList<>()).add(rest);
                }
            }
            default -> throw new IllegalStateException("An answer has a row of type " + type);
        }
        return type >= NeighbourQuery.END;
    }

    private static Question newQuestion(Visit visit, int partition, List<Question> open) {
        return ask(new Question(visit, partition), open);
    }

    private static Question ask(Question question, List<Question> open) {
        question.visit.openQuestions++;
        open.add(question);
        return question;
    }

    /** Hands a visit over if it is complete, which it also is once its parts together show it to be busy. */
    private void settle(Visit visit, List<Question> further, Consumer<Visit> onComplete) {
        int before = visit.neighbours.size();
        visit.dropRepeats();
        heap.add((long) Visit.BYTES_PER_LINK * (visit.neighbours.size() - before));
        if (visit.openQuestions == 0 && !visit.isBusy && visit.passed > 0) {
            endStage(visit, further);
        }
        if (visit.openQuestions == 0 || visit.isBusy) {
            onComplete.accept(visit);
            forgetNeighbours(visit);
        }
    }

    private void endStage(Visit visit, List<Question> further) {
        onPassed.accept(visit, visit.passed);
        visit.passed = 0;
        visit.mayPass = Math.min(MOST_PASSES, PASSES_GROWTH * visit.mayPass);
        for (Question question : Objects.requireNonNullElse(paused.remove(visit), List.<Question>of())) {
            ask(question, further).mayPass = visit.mayPass;
        }
    }

    private void forgetNeighbours(Visit visit) {
        heap.add((long) -Visit.BYTES_PER_LINK * visit.neighbours.size());
        visit.neighbours = List.of();
    }

    /** Links of one kind share one string. */
    private String kindIn(Rows answer, int row) {
        if (answer.bytesLength(row) == 0) {
            return "";
        }
        String kind = new String(answer.bytes(), answer.bytesOffset(row), answer.bytesLength(row), UTF_8);
        return knownKinds.computeIfAbsent(kind, _ -> {
            heap.add(BYTES_PER_KIND);
            return kind;
        });
    }
}
