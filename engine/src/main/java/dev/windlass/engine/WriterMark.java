package dev.windlass.engine;

/** A named writer's promise that each of its records before {@code mark} has its verdict. */
public record WriterMark(String name, long mark) {}
