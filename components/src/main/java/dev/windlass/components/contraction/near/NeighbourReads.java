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
 * Fills in {@link Visit}s in rounds, each of which sends one {@link NeighbourQuery} to the partitions. Most visits take one round. A
 * hub's links are spread over several partitions, which its owner names and the next round asks. No new visit begins until those
 * have ended, so that the links under way fit in memory.
 *
 * <p>Links of kinds that the search does not follow are skipped in <em>stages</em>. Each partition pauses after a fixed number, and
 * once all have paused or ended, the search is told the total and may give up. How far a partition gets in one round varies, but
 * where a stage ends does not, so the same search always gives the same answer.
 */
final class NeighbourReads {
    /**
     * The heap that one entry of the link store takes on its way: as a row of an answer, in a network frame, and as a
     * {@link Visit.Neighbour}.
     */
    private static final int BYTES_PER_ENTRY = 256;

    private static final int LEAST_ALLOWANCE = 128;

    /**
     * The heap that one question takes: its object, and its row in the request, in the partition's share of that, and in a network
     * frame.
     */
    private static final int BYTES_PER_QUESTION = 64 + 3 * NeighbourQuery.REQUEST_WIDTH * Long.BYTES;

    /**
     * How many links of other kinds each partition may skip before it first pauses, so that the search can give up.
     * After each pause it may skip more, up to {@link #MOST_PASSES}.
     */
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

    /**
     * For each visit, the questions whose partitions have skipped as many links as they may. They are asked again once
     * all of the visit's other questions have paused or ended.
     */
    private final Map<Visit, List<Question>> paused = new HashMap<>();

    private ObjLongConsumer<Visit> onPassed = (_, _) -> {};

    /** Receives each link as it arrives. It adds the link to its visit, except during {@link #stream}. */
    private BiConsumer<Visit, Visit.Neighbour> onLink = this::keep;

    /**
     * What one partition is asked for a visit. Any question but the first resumes at the neighbour {@code fromValue} and the kind
     * {@code fromBytes}.
     */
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

    /**
     * {@code wants} has the bits of {@link NeighbourQuery#WANTS} that say what to fetch. No visit may be for a later window than
     * {@code window}.
     */
    NeighbourReads(PublishedWindow window, HeldHeap heap, Follow follow, int wants) {
        this.window = window;
        this.heap = heap;
        this.kinds = follow.kinds().stream().map(kind -> kind.getBytes(UTF_8)).toList();
        this.wants = wants | (follow.onlyBinding() ? NeighbourQuery.ONLY_BINDING : 0);
    }

    /** Returns each of the cluster's tags with its bit in {@link Visit#tags}. The map is empty until a visit by id has fetched tags. */
    SortedMap<String, Integer> tagNumbers() {
        return tagNumbers;
    }

    /** Tells whether a link binds, given the {@link Visit#fullSince} of its two accounts. The link must have been read with its kind. */
    boolean binds(Step link, long oneFullSince, long otherFullSince) {
        return !looseKinds.contains(link.kind())
                && Binding.admitsBy(Math.min(oneFullSince, otherFullSince), link.time());
    }

    /**
     * Sets a listener that is told, whenever all partitions have paused or ended a visit's read, how many links of
     * other kinds were skipped. It is not told if the account turns out busy.
     */
    void reportPassedLinksTo(ObjLongConsumer<Visit> listener) {
        onPassed = listener;
    }

    void read(List<Visit> visits) {
        read(visits, _ -> true, _ -> {});
    }

    /**
     * Carries out visits, and passes each to {@code onComplete}, in any order. A visit's neighbours are dropped after that call. A
     * visit for which {@code isWanted} has become false may be skipped.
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
                // The link to one neighbour may be stored in the account's partition, in the neighbour's, or in both,
                // so ask both.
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
     * Like {@link #read}, for visits of {@link Visit#EVERY_LINK}. It keeps no links, but passes each to {@code links} as it is
     * stored: once for every kind, including links from the account to itself, and sometimes twice with different times. The
     * consumers must not call this object.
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

    /** Removes the questions that are answered, or whose visits are busy or no longer wanted. Tells whether any are left. */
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
                // Skip a visit that another partition's answer has shown to be busy, since it has already been passed
                // to onComplete.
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

    /**
     * Builds a request with about as many of the open questions as each partition can answer in one call, and adds those questions
     * to {@code asked}.
     */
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

    /** Applies one row of an answer to its visit, and tells whether the row ends the answer to its question. */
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

    /**
     * Passes a visit to {@code onComplete} if all its questions are answered, or if the answers so far together show that its
     * account is busy.
     */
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

    /** Returns the kind in a row's bytes. Equal kinds share one string, to save heap. */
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
