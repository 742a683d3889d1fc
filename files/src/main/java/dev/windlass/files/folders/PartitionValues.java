package dev.windlass.files.folders;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.text.Excerpts;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.apache.commons.lang3.StringUtils;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Spells the values by which a Delta table is partitioned as the same values in one of its files are spelled. The log has only texts. */
final class PartitionValues {
    /** Starts the escape in which the log has a byte. */
    private static final String BYTE = "\\u00";

    /** Delta's decimals have at most this many digits. */
    private static final int MOST_DIGITS = 38;

    private final Map<String, String> types = new HashMap<>();

    /** Takes the log's action that describes the table. */
    PartitionValues(JsonNode metadata) {
        try {
            JsonNode schema =
                    JsonMapper.shared().readTree(metadata.path("schemaString").asString(""));
            for (JsonNode field : schema.path("fields")) {
                types.put(
                        field.path("name").asString(""),
                        StringUtils.substringBefore(field.path("type").asString(""), '('));
            }
        } catch (JacksonException e) {
            throw DeltaTable.unreadable("has a damaged schema (" + e.getOriginalMessage() + ")", "");
        }
    }

    Part.Column typed(Part.Column logged) {
        String text = logged.value();
        try {
            return new Part.Column(
                    logged.name(),
                    switch (text.isEmpty() ? "" : types.getOrDefault(logged.name(), "")) {
                        case "decimal" -> decimal(text);
                        case "float" -> Float.toString(Float.parseFloat(withJavasNames(text)));
                        case "double" -> Double.toString(Double.parseDouble(withJavasNames(text)));
                        case "binary" -> bytes(text);
                        default -> text;
                    });
        } catch (NumberFormatException _) {
            throw DeltaTable.unreadable(
                    "has the partition %s, which is no number".formatted(Excerpts.quote(logged.name() + "=" + text)),
                    "");
        }
    }

    private static String decimal(String text) {
        BigDecimal number = new BigDecimal(text).stripTrailingZeros();
        if (Math.abs(number.scale()) > MOST_DIGITS) {
            throw new NumberFormatException();
        }
        return number.toPlainString();
    }

    private static String withJavasNames(String number) {
        return number.replace("inf", "Infinity");
    }

    /** Spark writes bytes as the text that they spell, and other programs as one escape for each. */
    private static String bytes(String text) {
        String digits = text.replace(BYTE, "");
        boolean isEscaped =
                text.length() == 3 * digits.length() && digits.chars().allMatch(HexFormat::isHexDigit);
        return isEscaped && digits.length() % 2 == 0 ? new String(HexFormat.of().parseHex(digits), UTF_8) : text;
    }
}
