package dev.windlass.client;

/**
 * Makes a {@linkplain Batch#inTurn batch's} key last until a batch with a higher turn takes it.
 *
 * @param number from 1. The cluster tells 0 for a key that has no turn.
 * @param memo the sender's own text: up to 4,096 printable ASCII characters, with no space
 */
public record Turn(long number, String memo) {}
