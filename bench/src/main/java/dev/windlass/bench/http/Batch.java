package dev.windlass.bench.http;

/** One request to {@code POST /v1/links}. */
public record Batch(String idempotencyKey, String contentType, byte[] body, int links) {}
