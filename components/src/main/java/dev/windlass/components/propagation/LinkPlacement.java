package dev.windlass.components.propagation;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.common.Endpoints;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.LinkEnd;
import java.util.ArrayList;
import java.util.List;

/**
 * The first three supersteps, which send a window's links to the neighbour lists and make the first offers.
 *
 * <p>A link's partition first asks the owners of its ends, so it knows of a hub, even a new one, before sending it
 * anything. A hub's neighbour is listed at that neighbour's partition, which acts as the hub's <em>mirror</em>.
 */
final class LinkPlacement {
    /**
     * Asks an account's owner about it. A row has the id, the address to answer to, and how many of the asker's links
     * name the account.
     */
    static final Channel QUESTIONS = Channel.byKey("questions", 3);

    /**
     * Answers a question. A row is an {@linkplain Offers offer} of the account's label, followed by the account's
     * address, whose sign bit is set for a hub.
     */
    static final Channel ANSWERS = Channel.byAddress("answers", Offers.WIDTH + 1);

    /**
     * Adds a neighbour to an account's list. A row has an address in the partition that holds the list, the account,
     * and the neighbour.
     */
    static final Channel NEIGHBOURS = Channel.byAddress("new-neighbours", 3);

    private static final int MENTIONS = 2;
    private static final int ACCOUNT = Offers.WIDTH;
    private static final long HUB_BIT = Long.MIN_VALUE;

    private final Endpoints endpoints;
    private final KeyedRows links;

    /**
     * An account with more neighbours than this is a hub, whose list is spread over its neighbours' partitions. Each
     * offer of its label then goes to every partition, so that pays only with more neighbours than partitions.
     */
    private final int hubDegree;

    LinkPlacement(LoopContext context, int minHubDegree) {
        endpoints = new Endpoints(context.partition(), QUESTIONS.width());
        links = context.keyedRows("links", 1);
        hubDegree = Math.max(minHubDegree, context.partitions());
    }

    void prepare(Rows batch) {
        for (int row = 0; row < batch.size(); row++) {
            int src = endpoints.add(batch, row, LinkEnd.SRC);
            int dst = endpoints.add(batch, row, LinkEnd.DST);
            int next = links.size();
            if (src != dst && links.insert(Endpoints.pair(Math.min(src, dst), Math.max(src, dst))) == next) {
                endpoints.increment(src, MENTIONS);
                endpoints.increment(dst, MENTIONS);
            }
        }
    }

    void ask(Superstep step) {
        endpoints.ask(step.outbox(QUESTIONS));
    }

    void answer(Superstep step, LabelledAccounts accounts, Neighbours neighbours) {
        List<int[]> slotsByBatch = new ArrayList<>();
        KeyedRows mentions = new KeyedRows(2);
        Rows replies = new Rows(1);
        for (Rows questions : step.inbox(QUESTIONS)) {
            int[] slots = accounts.insert(questions);
            slotsByBatch.add(slots);
            for (int row = 0; row < questions.size(); row++) {
                int entry = mentions.insert(slots[row]);
                mentions.set(entry, 1, mentions.get(entry, 1) + questions.get(row, MENTIONS));
                replies.add(questions.get(row, Endpoints.REPLY_TO));
            }
        }
        for (int entry = 0; entry < mentions.size(); entry++) {
            int slot = (int) mentions.get(entry, 0);
            if (!accounts.isHub(slot)
                    && neighbours.count(accounts.address(slot)) + mentions.get(entry, 1) > hubDegree) {
                accounts.markHub(slot);
            }
        }
        Outbox askers = step.outbox(ANSWERS);
        Rows answer = new Rows(ANSWERS.width());
        int reply = 0;
        for (int[] slots : slotsByBatch) {
            for (int slot : slots) {
                answer.truncate(0);
                accounts.addOffer(slot, replies.get(reply++, 0), answer);
                answer.set(0, ACCOUNT, accounts.address(slot) | (accounts.isHub(slot) ? HUB_BIT : 0));
                askers.sendCopy(answer, 0);
            }
        }
    }

    void place(Superstep step, Offers offers) {
        Rows answers = new Rows(ANSWERS.width());
        for (Rows batch : step.inbox(ANSWERS)) {
            answers.addRange(batch, 0, batch.size());
        }
        int[] rowByEndpoint = new int[answers.size()];
        for (int row = 0; row < answers.size(); row++) {
            rowByEndpoint[Keys.addressIndex(answers.get(row, 0))] = row;
        }
        Outbox lists = step.outbox(NEIGHBOURS);
        for (int link = 0; link < links.size(); link++) {
            int first = rowByEndpoint[Endpoints.first(links.get(link, 0))];
            int second = rowByEndpoint[Endpoints.second(links.get(link, 0))];
            list(answers.get(first, ACCOUNT), answers.get(second, ACCOUNT), lists);
            list(answers.get(second, ACCOUNT), answers.get(first, ACCOUNT), lists);
            int order = AccountId.compare(answers, first, Offers.LABEL, answers, second, Offers.LABEL);
            if (order != 0) {
                int larger = order < 0 ? second : first;
                offers.send(answers.get(larger, ACCOUNT) & ~HUB_BIT, answers, order < 0 ? first : second);
            }
        }
        links.clear();
    }

    private static void list(long account, long neighbour, Outbox lists) {
        long holder = (account & HUB_BIT) == 0 ? account : neighbour;
        lists.send(holder & ~HUB_BIT, account & ~HUB_BIT, neighbour & ~HUB_BIT);
    }
}
