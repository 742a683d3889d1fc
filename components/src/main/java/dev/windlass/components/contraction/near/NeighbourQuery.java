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
 * The layout of the one query that searches put to partitions. A request has a {@link #RULE} row, and then the questions that it holds for.
 * Several requests may be joined into one. A question is about one account in one window, which may be earlier than the query's.
 *
 * <p>A partition stops once it has done the work that the rules allow. It answers at least one question, and the others are asked again.
 */
public final class NeighbourQuery {
    static final Query QUERY =
            new Query("neighbours", Routing.BY_ADDRESS, (request, state) -> new NeighbourScan(request, state).run());

    /** In requests and answers, the number of the question. Field 0 of a request's row is the partition's address. */
    static final int NUMBER = 1;

    /** In requests and answers, what the row is. */
    static final int TYPE = 2;

    // The types of a request's rows.

    /** Has the fields {@link #ALLOWANCE} and {@link #WANTS}, and as its bytes the kinds, each after its length. */
    static final int RULE = 0;

    /** Asks the owner about an id, whose key is in {@link #ACCOUNT} and whose text is the bytes. */
    static final int BY_ID = 1;

    /** Asks the owner about an address. */
    static final int BY_ADDRESS = 2;

    /** Asks any partition only for an account's links, from {@link #FROM_VALUE} and the bytes on. */
    static final int FURTHER = 3;

    // The further fields of a question.
    static final int WINDOW = 3;
    static final int ACCOUNT = 4;

    /** The most neighbours that are wanted, or {@link Visit#NO_LINKS}. */
    static final int MAX_DEGREE = 5;

    static final int FROM_VALUE = 6;

    /** For {@link #FURTHER}, what the owner has said in its {@link #FULL_SINCE}. */
    static final int BINDS_BEFORE = 7;

    /** For {@link #FURTHER}, the last value that is wanted. */
    static final int LAST_VALUE = 8;

    /** After passing over so many links of kinds that the rule does not follow, the answer ends with {@link #PAUSED}. */
    static final int MAY_PASS = 9;

    static final int REQUEST_WIDTH = 10;

    // The further fields of a rule.

    /** How much work a partition may do, counted in entries of the link store. */
    static final int ALLOWANCE = 3;

    static final int WANTS = 4;

    // The bits of that.
    static final int IDS_AND_KINDS = 1;
    static final int ONLY_BINDING = 2;
    static final int TAGS = 4;

    // The fields of an answer's row, beside its number and type.
    static final int FIRST = 0;
    static final int SECOND = 3;
    static final int ANSWER_WIDTH = 4;

    // The types of an answer's rows, with those two fields and the bytes.

    /** The address, and the account's own tags as bits. An unseen account has no such row. */
    static final int FOUND = 0;

    /** The id's key and its text. */
    static final int ID = 1;

    /** The time from which a full account's new links do not bind. */
    static final int FULL_SINCE = 2;

    /** A neighbour or the account itself, the first sighting and the kind. */
    static final int LINK = 3;

    /** A partition that has further links of the account. */
    static final int MARK = 4;

    /** A tag's number and its name. They come once for each rule that has a question by id. */
    static final int TAG_NAME = 5;

    /** The cluster lacks old links. */
    static final int LACKS_LINKS = 6;

    /** Like a {@link #LINK}, whose kind may not bind. It takes that one's place only if kinds are wanted. */
    static final int LINK_OF_LOOSE_KIND = 7;

    /** Ends the answer to a question: this partition has no more. The second field says how many links it has passed over. */
    static final int END = 8;

    /** Ends it too: the account has more neighbours than are wanted. */
    static final int BUSY = 9;

    /** Ends it too, for lack of allowance. It has the value from which to go on, the links passed over, and the bytes from which to go on. */
    static final int CUT = 10;

    /** Like {@link #CUT}, once it has passed over as many as it {@linkplain #MAY_PASS may}. */
    static final int PAUSED = 11;

    private NeighbourQuery() {}

    public static void declareIn(Dataflow flow) {
        ForestView.declare(flow, QUERY);
        flow.declare(RetractionPreview.ONCE_RETRACTED);
    }

    /** Joins the requests of several searches into one, has that asked, and returns the answers of each. */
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
