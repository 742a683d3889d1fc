package dev.windlass.client;

/**
 * A sequence number for an idempotency key, with a text that the cluster stores beside it. It makes a
 * {@linkplain Batch#inTurn batch's} key last until a batch with a higher number takes it.
 *
 * @param number from 1. The cluster reports 0 for a key that has no turn.
 * @param memo the sender's own text: up to 4,096 printable ASCII characters, with no space
 */
public record Turn(long number, String memo) {}
