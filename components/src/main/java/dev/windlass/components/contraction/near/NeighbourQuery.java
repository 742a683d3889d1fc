package dev.windlass.components.contraction.near;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.store.ForestView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The layout of the one query that searches send to partitions. A request has a {@link #RULE} row, followed by the questions to
 * which that rule applies. Several requests may be concatenated. A question is about one account in one window, which may be earlier
 * than the query's.
 *
 * <p>A partition stops once it has done as much work as the rules allow. It answers at least one question, and the unanswered ones
 * are asked again.
 */
public final class NeighbourQuery {
    static final Query QUERY =
            new Query("neighbours", Routing.BY_ADDRESS, (request, state) -> new NeighbourScan(request, state).run());

    /** The field, in both requests and answers, with the number of the question. Field 0 of a request's row is the partition's address. */
    static final int NUMBER = 1;

    /** The field, in both requests and answers, with the row's type, such as {@link #RULE} or {@link #LINK}. */
    static final int TYPE = 2;

    // The types of a request's rows.

    /**
     * The settings for the questions that follow: {@link #ALLOWANCE}, {@link #WANTS}, and in its bytes the kinds to follow, each
     * preceded by its length.
     */
    static final int RULE = 0;

    /** Asks an account's owner about the account with an id. The id's key is in {@link #ACCOUNT}, and its text is the row's bytes. */
    static final int BY_ID = 1;

    /** Asks an account's owner about the account whose address is in {@link #ACCOUNT}. */
    static final int BY_ADDRESS = 2;

    /**
     * Asks any partition for more of an account's links, starting at the neighbour in {@link #FROM_VALUE} and the kind in the row's
     * bytes.
     */
    static final int FURTHER = 3;

    // The fields of a question, after its number and type.
    static final int WINDOW = 3;
    static final int ACCOUNT = 4;

    /** The most neighbours that are wanted, or {@link Visit#NO_LINKS}. */
    static final int MAX_DEGREE = 5;

    static final int FROM_VALUE = 6;

    /** In a {@link #FURTHER} question, the time from which the account is full, as its owner has reported in a {@link #FULL_SINCE} row. */
    static final int BINDS_BEFORE = 7;

    /** In a {@link #FURTHER} question, the last neighbour whose links are wanted, as a value of the link store. */
    static final int LAST_VALUE = 8;

    /**
     * The field with how many links of kinds that the search does not follow may be skipped, before the answer ends
     * with {@link #PAUSED}.
     */
    static final int MAY_PASS = 9;

    static final int REQUEST_WIDTH = 10;

    // The fields of a RULE row, after its number and type.

    /** How much work a partition may do, counted in entries of the link store. */
    static final int ALLOWANCE = 3;

    static final int WANTS = 4;

    // The bits of WANTS: send ids and kinds, send only links that bind, and send tags.
    static final int IDS_AND_KINDS = 1;
    static final int ONLY_BINDING = 2;
    static final int TAGS = 4;

    // The fields of an answer's row, beside its number and type.
    static final int FIRST = 0;
    static final int SECOND = 3;
    static final int ANSWER_WIDTH = 4;

    // The types of an answer's rows. Each comment says what FIRST, SECOND and the row's bytes hold.

    /** The account exists. The row has its address, and its own tags as bits. An account that does not exist gets no such row. */
    static final int FOUND = 0;

    /** The account's id: its key, and its text as the bytes. */
    static final int ID = 1;

    /** The account is full. The row has the time from which its new links do not bind. */
    static final int FULL_SINCE = 2;

    /** One link: the neighbour's address, which may be the account's own, when the link was first seen, and its kind as the bytes. */
    static final int LINK = 3;

    /** The row names another partition that stores further links of the account. */
    static final int MARK = 4;

    /** A tag's number, and its name as the bytes. All tags are named once for each rule that has a {@link #BY_ID} question. */
    static final int TAG_NAME = 5;

    /** The cluster took links before it had a link store, so a search would miss some. */
    static final int LACKS_LINKS = 6;

    /** Like {@link #LINK}, for a link of a kind that never binds. It is sent instead of that only if the rule asks for kinds. */
    static final int LINK_OF_LOOSE_KIND = 7;

    /**
     * Ends the answer to a question: this partition has no more links. {@link #SECOND} says how many links of other kinds it has
     * skipped.
     */
    static final int END = 8;

    /** Ends the answer to a question: the account has more neighbours than {@link #MAX_DEGREE}. */
    static final int BUSY = 9;

    /**
     * Ends the answer to a question early, because the {@link #ALLOWANCE} is used up. The row has the neighbour at which to go on,
     * the number of links skipped, and as its bytes the kind at which to go on.
     */
    static final int CUT = 10;

    /** Like {@link #CUT}, but because the partition has skipped {@link #MAY_PASS} links of other kinds. */
    static final int PAUSED = 11;

    private NeighbourQuery() {}

    public static void declareIn(Dataflow flow) {
        ForestView.declare(flow, QUERY);
        flow.declare(RetractionPreview.ONCE_RETRACTED);
    }

    /** Concatenates the requests of several searches, sends them with one call of {@code ask}, and splits the answer up by search. */
    public static List<List<Rows>> askTogether(List<Rows> requests, Function<Rows, List<Rows>> ask) {
        if (requests.size() == 1) {
            return List.of(ask.apply(requests.getFirst()));
        }
        Rows joined =
                new Rows(REQUEST_WIDTH, requests.stream().mapToInt(Rows::size).sum());
        List<Rows> answers = new ArrayList<>();
        for (Rows request : requests) {
            for (int row = 0; row < request.size(); row++) {
                long number = (long) answers.size() << Integer.SIZE | request.get(row, NUMBER);
                joined.set(joined.addCopy(request, row), NUMBER, number);
            }
            answers.add(new Rows(ANSWER_WIDTH));
        }
        for (Rows answer : ask.apply(joined)) {
            for (int row = 0; row < answer.size(); row++) {
                Rows own = answers.get((int) (answer.get(row, NUMBER) >>> Integer.SIZE));
                own.set(own.addCopy(answer, row), NUMBER, answer.get(row, NUMBER) & 0xffff_ffffL);
            }
        }
        return answers.stream().map(List::of).toList();
    }
}
