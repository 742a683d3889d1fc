package dev.windlass.files.export;

/** The forms in which labels are exported. */
public enum LabelsFormat {
    CSV,
    PARQUET;

    public static LabelsFormat parse(String text) {
        return switch (text) {
            case "csv" -> CSV;
            case "parquet" -> PARQUET;
            default -> throw new IllegalArgumentException("it must be csv or parquet");
        };
    }
}
