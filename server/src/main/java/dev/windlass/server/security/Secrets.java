package dev.windlass.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** The text that a token's holder sends. */
public final class Secrets {
    private static final String PREFIX = "windlass_";
    private static final int RANDOM_BYTES = 32;
    private static final Pattern SECRET = Pattern.compile(PREFIX + "[0-9a-f]{" + 2 * RANDOM_BYTES + "}");
    private static final Pattern IN_ANY_CASE = Pattern.compile(SECRET.pattern(), Pattern.CASE_INSENSITIVE);
    private static final SecureRandom RANDOM = new SecureRandom();

    private Secrets() {}

    public static String create() {
        byte[] bytes = new byte[RANDOM_BYTES];
        RANDOM.nextBytes(bytes);
        return PREFIX + HexFormat.of().formatHex(bytes);
    }

    static boolean isWellFormed(String text) {
        return SECRET.matcher(text).matches();
    }

    /** A fast hash without salt is enough, since 256 random bits cannot be guessed as a password can. */
    static String hash(String secret) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("Every JDK has SHA-256", e);
        }
    }

    /** Blanks out secrets that a client has put in the wrong place, such as a query. */
    static String redact(String text) {
        return text.indexOf('_') < 0 ? text : IN_ANY_CASE.matcher(text).replaceAll(PREFIX + "REDACTED");
    }
}
