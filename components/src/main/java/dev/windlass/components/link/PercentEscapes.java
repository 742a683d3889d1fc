package dev.windlass.components.link;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Decodes the percent-encoding by which a job's parameters hold ids and kinds, since those may contain any character.
 */
public final class PercentEscapes {
    private static final Pattern ESCAPE = Pattern.compile("%([0-9A-F]{2})");

    private PercentEscapes() {}

    public static String decode(String text) {
        String bytes = ESCAPE.matcher(new String(text.getBytes(UTF_8), ISO_8859_1))
                .replaceAll(
                        escape -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 16))));
        return new String(bytes.getBytes(ISO_8859_1), UTF_8);
    }
}
