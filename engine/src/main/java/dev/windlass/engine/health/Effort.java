package dev.windlass.engine.health;

/** For how long a process's loops have computed in all, and how many rows of messages they have sent, relayed and received. */
public record Effort(long millis, long rows) {
    public static final Effort NONE = new Effort(0, 0);

    public Effort plus(Effort more) {
        return new Effort(millis + more.millis, rows + more.rows);
    }

    public Effort since(Effort earlier) {
        return new Effort(millis - earlier.millis, rows - earlier.rows);
    }
}
