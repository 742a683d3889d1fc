package dev.windlass.bench.whole;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.client.Batch;
import dev.windlass.traffic.Scramble;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Traffic that exercises kinds, caps and expiry: new customers log in from devices and addresses. Only devices bind, some
 * are over their cap, and all of these links expire. No login touches a block, so logins change only a window's counts.
 *
 * <p>They come in groups that all have the same shape.
 *
 * @param groups how many groups are sent in each live window
 * @param lifeMs how long the links are kept, and also the time between two expiries
 */
public record Logins(int groups, long lifeMs) {
    public static final Logins NONE = new Logins(0, 0);

    /** The kind that all links other than logins get, in a run that has logins. */
    static final String OTHER_KIND = "card";

    static final String DEVICE_KIND = "device";

    private static final int CAP = 4;
    private static final List<Integer> CUSTOMERS_OF_DEVICES = List.of(1, 1, 2, 2, 3, 4, 5, 12);
    private static final int CUSTOMERS =
            CUSTOMERS_OF_DEVICES.stream().mapToInt(Integer::intValue).sum();
    private static final int BOUND_CUSTOMERS = CUSTOMERS_OF_DEVICES.stream()
            .mapToInt(Integer::intValue)
            .filter(customers -> customers <= CAP)
            .sum();
    private static final int LINKS_OF_GROUP = 2 * CUSTOMERS;
    private static final int GROUPS_IN_BATCH = 8;

    /** Returns logins with about {@code links} links in each window. */
    public static Logins of(long links, long lifeMs) {
        return new Logins(Math.toIntExact(Math.ceilDiv(links, LINKS_OF_GROUP)), lifeMs);
    }

    /** Returns the options that the cluster needs, so that its counts agree with {@link #accounts} and {@link #joins}. */
    public List<String> settings() {
        return List.of(
                "--bind-kinds=" + OTHER_KIND + "," + DEVICE_KIND,
                "--cap=device:=" + CAP,
                "--expire=" + DEVICE_KIND + "=" + lifeMs + "ms",
                "--expire=address=" + lifeMs + "ms",
                "--expire-every=" + lifeMs + "ms");
    }

    long linksInWindow() {
        return (long) groups * LINKS_OF_GROUP;
    }

    int batchesInWindow() {
        return Math.ceilDiv(groups, GROUPS_IN_BATCH);
    }

    int linksInBatch(int number) {
        return Math.min(GROUPS_IN_BATCH, groups - number * GROUPS_IN_BATCH) * LINKS_OF_GROUP;
    }

    /**
     * Counts the accounts that the logins of {@code windows} windows create. All groups use the same addresses, one for each
     * customer of a group.
     */
    long accounts(long windows) {
        return groups == 0 ? 0 : windows * groups * (CUSTOMERS + CUSTOMERS_OF_DEVICES.size()) + CUSTOMERS;
    }

    /** Returns by how much the logins of {@code windows} windows reduce the number of components, until they expire. */
    long joins(long windows) {
        return windows * groups * BOUND_CUSTOMERS;
    }

    Batch batch(long window, int number, long timeMs) {
        List<String> rows = new ArrayList<>();
        IntStream.range(number * GROUPS_IN_BATCH, Math.min(groups, (number + 1) * GROUPS_IN_BATCH))
                .forEach(group -> addGroup(rows, Scramble.apply(window * groups + group), timeMs));
        return Batch.ofCsv(
                "logins-" + window + "-" + number, String.join("", rows).getBytes(UTF_8));
    }

    private static void addGroup(List<String> rows, long group, long timeMs) {
        String name = HexFormat.of().toHexDigits(group) + "-";
        int customer = 0;
        for (int device = 0; device < CUSTOMERS_OF_DEVICES.size(); device++) {
            for (int end = customer + CUSTOMERS_OF_DEVICES.get(device); customer < end; customer++) {
                String start = "user:" + name + customer;
                rows.add(start + ",device:" + name + device + "," + timeMs + "," + DEVICE_KIND + "\n");
                rows.add(start + ",ip:" + customer + "," + timeMs + ",address\n");
            }
        }
    }
}
