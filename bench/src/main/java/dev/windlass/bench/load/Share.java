package dev.windlass.bench.load;

/** The work of one of several processes: every {@code of}-th item, from {@code index} on. */
public record Share(int index, int of) {
    public static final Share ALL = new Share(0, 1);

    public Share {
        if (index < 0 || index >= of) {
            throw new IllegalArgumentException("a share is I/N, with I from 0 to N - 1");
        }
    }

    /** Returns how many of some items are this share's. */
    public int countOf(int items) {
        return Math.ceilDiv(items - index, of);
    }

    /** Reads {@code 2/4}. */
    public static Share parse(String text) {
        String[] numbers = text.split("/", -1);
        if (numbers.length != 2) {
            throw new IllegalArgumentException("a share is I/N, such as 0/4");
        }
        return new Share(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
    }
}
