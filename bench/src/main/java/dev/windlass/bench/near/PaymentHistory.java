package dev.windlass.bench.near;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.windlass.bench.http.Batch;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Seeded payments, each of which links a customer with a card, a device, an e-mail address, an IP address and a merchant. Households share some of
 * those, some fingerprints collide, and 3% of payments use a stranger's device. The first windows hold the past, and later ones have equal shares.
 *
 * <p>An account is a number: its kind times {@link #idsPerKind}, plus its number among those of that kind.
 */
public final class PaymentHistory {
    static final List<String> KINDS = List.of("customer", "card", "device", "email", "ip", "merchant");
    static final int LINKS_PER_PAYMENT = 5;
    static final long WINDOW_MS = 1_000;

    private static final double PAST_PAYMENTS_PER_CUSTOMER = 3.5;
    private static final int PAYMENTS_PER_PAST_WINDOW = 50_000;

    final int customers;
    final int idsPerKind;
    final int pastWindows;
    final int payments;
    private final int pastWindowPayments;
    private final int liveWindowPayments;

    /** Each payment's accounts, one of each kind. */
    private final int[] accounts;

    private final SplittableRandom random = new SplittableRandom(1);

    public PaymentHistory(int customers, int linksPerWindow, int liveWindows) {
        this.customers = customers;
        idsPerKind = 3 * customers;
        int past = (int) (PAST_PAYMENTS_PER_CUSTOMER * customers);
        pastWindows = Math.max(2, past / PAYMENTS_PER_PAST_WINDOW);
        pastWindowPayments = past / pastWindows;
        liveWindowPayments = Math.max(1, linksPerWindow / LINKS_PER_PAYMENT);
        payments = firstPaymentOf(pastWindows + liveWindows);
        accounts = new int[Math.multiplyExact(payments, KINDS.size())];
        generate();
    }

    int firstPaymentOf(long window) {
        return Math.toIntExact(Math.min(window, pastWindows) * pastWindowPayments
                + Math.max(0, window - pastWindows) * liveWindowPayments);
    }

    /** Returns a payment's time. Later payments never have earlier times. */
    long timeOf(int payment) {
        int live = payment - firstPaymentOf(pastWindows);
        return live < 0
                ? payment * WINDOW_MS / pastWindowPayments
                : pastWindows * WINDOW_MS + live * WINDOW_MS / liveWindowPayments;
    }

    int account(int payment, int kind) {
        return accounts[payment * KINDS.size() + kind];
    }

    int kindOf(int account) {
        return account / idsPerKind;
    }

    String idOf(int account) {
        return KINDS.get(kindOf(account)) + ":" + account % idsPerKind;
    }

    boolean isFraud(int account) {
        return account < customers && account % 100 == 0;
    }

    Batch batch(int from, int to) {
        StringBuilder rows = new StringBuilder();
        for (int payment = from; payment < to; payment++) {
            String customer = idOf(account(payment, 0));
            for (int kind = 1; kind < KINDS.size(); kind++) {
                rows.append(customer).append(',').append(idOf(account(payment, kind)));
                rows.append(',').append(timeOf(payment)).append(',').append(KINDS.get(kind));
                rows.append('\n');
            }
        }
        return new Batch(
                "payments-" + from, "text/csv", rows.toString().getBytes(US_ASCII), (to - from) * LINKS_PER_PAYMENT);
    }

    private void generate() {
        int[] heads = new int[customers];
        double[] activity = new double[customers];
        for (int customer = 0; customer < customers; customer++) {
            heads[customer] = customer > 0 && chance(0.44) ? heads[customer - 1] : customer;
            activity[customer] = (customer == 0 ? 0 : activity[customer - 1])
                    + Math.min(200, 0.5 + Math.exp(0.6 + random.nextGaussian()));
        }
        for (int payment = 0; payment < payments; payment++) {
            int found = Arrays.binarySearch(activity, random.nextDouble(activity[customers - 1]));
            int payer = found < 0 ? ~found : found;
            int head = heads[payer];
            int[] ids = {
                payer,
                payer % 200 == 7 ? 2 * customers + payer / 200 % (1 + customers / 1_000) : own(payer, head, 0.1, 0.15),
                chance(0.03) ? 2 * random.nextInt(customers) : chance(0.02) ? shared(100) : own(payer, head, 0.2, 0.2),
                payer % 333 == 9 ? 2 * customers + payer / 333 % 200 : own(payer, head, 0.03, 0),
                chance(0.4) ? shared(20) : head,
                shared(20)
            };
            for (int kind = 0; kind < ids.length; kind++) {
                accounts[payment * KINDS.size() + kind] = kind * idsPerKind + ids[kind];
            }
        }
    }

    /**
     * Draws a customer's id of some kind. Each customer has two, and uses those of the household's head with the probability
     * {@code ofHead}.
     */
    private int own(int payer, int head, double ofHead, double second) {
        return 2 * (chance(ofHead) ? head : payer) + (chance(second) ? 1 : 0);
    }

    /** Draws an id that many customers share, by Zipf's law. */
    private int shared(int customersPerId) {
        return 2 * customers + (int) Math.pow(2.0 + (double) customers / customersPerId, random.nextDouble()) - 1;
    }

    private boolean chance(double probability) {
        return random.nextDouble() < probability;
    }
}
