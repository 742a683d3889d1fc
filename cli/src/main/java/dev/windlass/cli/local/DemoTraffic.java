package dev.windlass.cli.local;

import dev.windlass.client.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Invented payments traffic with something to find in it. Honest customers form households, which share a device and an
 * address. A ring of mules grows among them, and a proxy's address would glue strangers together if it had no cap.
 */
final class DemoTraffic {
    /** The account that all mules pay. */
    static final String COLLECTOR = "cust:collector";

    /** An address that many unrelated customers come from. */
    static final String PROXY = "ip:10.0.0.1";

    /** The demo's cap on IP addresses. No household has more than five members, and the proxy's address exceeds it within seconds. */
    static final String CAPS = "ip:=5";

    /** The number of customers is fixed, so the demo can run for days in little memory. */
    private static final int CUSTOMERS = 120_000;

    private static final int HOUSEHOLD_SIZE = 3;
    private static final int LINKS_PER_BATCH = 100;
    private static final int BATCHES_PER_MULE = 10;
    private static final int MULE_DEVICES = 3;

    /** One in this many customers uses the proxy, which makes that the account with the most links. */
    private static final int CUSTOMERS_PER_PROXY_USER = 20;

    private final SplittableRandom random;
    private long batches;

    DemoTraffic(long seed) {
        random = new SplittableRandom(seed);
    }

    List<Link> nextBatch(long time) {
        List<Link> links = new ArrayList<>();
        for (int link = 0; link < LINKS_PER_BATCH; link++) {
            links.add(honestLink(time));
        }
        if (batches % BATCHES_PER_MULE == 0) {
            String mule = "cust:mule-" + (batches / BATCHES_PER_MULE + 1);
            links.add(new Link(mule, "device:farm-" + (random.nextInt(MULE_DEVICES) + 1), time, "device"));
            links.add(new Link(mule, COLLECTOR, time, "transfer"));
        }
        batches++;
        return links;
    }

    private Link honestLink(long time) {
        int number = random.nextInt(CUSTOMERS);
        int household = number / HOUSEHOLD_SIZE;
        String customer = "cust:" + number;
        return switch (random.nextInt(3)) {
            case 0 -> new Link(customer, "card:" + number, time, "card");
            case 1 -> new Link(customer, "device:" + Integer.toHexString(household), time, "device");
            default ->
                new Link(customer, number % CUSTOMERS_PER_PROXY_USER == 0 ? PROXY : addressOf(household), time, "ip");
        };
    }

    /** Returns an IP address from the range that RFC 2544 reserves for tests. */
    private static String addressOf(int household) {
        return "ip:198.18." + household / 256 + "." + household % 256;
    }
}
