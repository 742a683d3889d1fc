package dev.windlass.engine.log;

/** Where a {@link Journal} has a record that serves as its {@link Attachment.Checkpoint} for a window. Part of the stored format. */
public record Bookmark(long window, Span record) {}
