package dev.windlass.engine.log;

import java.util.Optional;
import java.util.function.Function;

/**
 * What is still needed of a journal's old records.
 *
 * @param keep returns a record, a shorter one in its place, or nothing. It is called on compute threads, and more than once.
 * @param filler a record that readers pass over, to stand for those that are left out
 * @param mostKeptShare a ledger is copied only if less than this share of it is kept
 */
public record Sieve(Function<byte[], Optional<byte[]>> keep, byte[] filler, double mostKeptShare) {}
