package dev.windlass.bench.check;

import dev.windlass.traffic.Scramble;

/** A count and a checksum of {@code (account, label)} rows. Order does not matter, and the digests of parts add up. */
public record Digest(long rows, long checksum) {
    public static final Digest EMPTY = new Digest(0, 0);

    public Digest plus(long account, long label) {
        return new Digest(rows + 1, checksum + Scramble.draw(Scramble.apply(account), label));
    }

    public Digest plus(Digest other) {
        return new Digest(rows + other.rows, checksum + other.checksum);
    }
}
