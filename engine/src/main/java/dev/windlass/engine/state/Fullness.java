package dev.windlass.engine.state;

/** How many rows a table or an archive has, and the most that it can have. */
public record Fullness(long rows, long limit) {
    public static final Fullness NONE = new Fullness(0, 0);

    public double share() {
        return limit == 0 ? 0 : (double) rows / limit;
    }

    Fullness orFuller(Fullness other) {
        return other.share() > share() ? other : this;
    }
}
