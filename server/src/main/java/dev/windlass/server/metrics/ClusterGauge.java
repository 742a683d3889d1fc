package dev.windlass.server.metrics;

/** A figure of the job that the voters report as {@code windlass_cluster_NAME}. */
public record ClusterGauge(String name, String help, double value) {}
