package dev.windlass.bench.http;

/** The tries that one batch took before the one that got its verdict: 429s and 503s, and time-outs or broken connections. */
public record Attempts(int refused, int unanswered) {}
