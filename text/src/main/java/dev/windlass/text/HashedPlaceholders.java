package dev.windlass.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Recognises the hashes of a missing value. Where ids are hashed, everybody without an e-mail address gets the same hash, which
 * looks like any other id. Each form that is recognised has at least 64 bits of a hash, so no real id matches by chance.
 */
final class HashedPlaceholders {
    /** The length of the shortest form of a hash that is recognised. */
    static final int SHORTEST = 16;

    /** What a program hashes when it has no value. The last is what dbt puts in a key for a null. */
    private static final List<String> TEXTS = List.of(
            "", " ", "\n", "null", "NULL", "None", "nan", "NaN", "<NA>", "undefined", "_dbt_utils_surrogate_key_null_");

    private static final List<String> ALGORITHMS =
            List.of("MD5", "SHA-1", "SHA-224", "SHA-256", "SHA-384", "SHA-512", "SHA3-256", "SHA3-512");

    /**
     * The hashes of the empty text by algorithms that the JDK lacks: RIPEMD-160, Keccak-256, BLAKE2s, BLAKE2b of both sizes, and
     * BLAKE3.
     */
    private static final List<String> OTHER_DIGESTS = List.of(
            "9c1185a5c5e9fc54612808977ee8f548b2258d31",
            "c5d2460186f7233c927e7db2dcc703c0e500b653ca82273b7bfad8045d85a470",
            "69217a3079908094e11121d042354a7c1f55b6482ca1a51e1b250dfd1ed0eef9",
            "0e5751c026e543b2e8ab2eb06099daa1d1e5df47778f7787faab45cdf12fe3a8",
            "786a02f742015903c6c6fd852552d272912f4740e15847618a86e217f71f5419"
                    + "d25e1031afee585313896444934eb04b903a685b1448b755d56f701afe9be2ce",
            "af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262");

    /** The numbers of hexadecimal digits to which hashes are often cut. */
    private static final List<Integer> CUTS = List.of(SHORTEST, 20, 24, 32, 40);

    private static final int SLOT_BITS = 13;

    /** A hash table of all recognised texts, indexed by a hash of their last eight bytes. Most slots are empty. */
    private static final byte[][][] SLOTS = slots();

    private HashedPlaceholders() {}

    /** Tells whether an id ends in the hash of a missing value. Looking only at the end finds it behind any prefix too. */
    static boolean include(byte[] utf8, int offset, int length) {
        int end = offset + length;
        for (byte[] spelling : SLOTS[slotOf(utf8, end)]) {
            if (spelling.length <= length
                    && Arrays.equals(spelling, 0, spelling.length, utf8, end - spelling.length, end)) {
                return true;
            }
        }
        return false;
    }

    private static int slotOf(byte[] utf8, int end) {
        return (int) ((ByteWords.at(utf8, end - Long.BYTES) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
    }

    private static byte[][][] slots() {
        List<String> spellings = new ArrayList<>();
        OTHER_DIGESTS.forEach(hex -> spellings.addAll(spellingsOf(HexFormat.of().parseHex(hex))));
        for (String text : TEXTS) {
            ALGORITHMS.forEach(algorithm -> spellings.addAll(spellingsOf(digest(algorithm, text))));
            spellings.add(UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString());
        }
        byte[][][] slots = new byte[1 << SLOT_BITS][][];
        Arrays.fill(slots, new byte[0][]);
        spellings.stream().distinct().forEach(spelling -> {
            byte[] utf8 = spelling.getBytes(UTF_8);
            int slot = slotOf(utf8, utf8.length);
            slots[slot] = Arrays.copyOf(slots[slot], slots[slot].length + 1);
            slots[slot][slots[slot].length - 1] = utf8;
        });
        return slots;
    }

    private static List<String> spellingsOf(byte[] digest) {
        String hex = HexFormat.of().formatHex(digest);
        ByteBuffer halves = ByteBuffer.wrap(digest);
        List<String> lower = new ArrayList<>(List.of(hex, new UUID(halves.getLong(), halves.getLong()).toString()));
        CUTS.stream().filter(cut -> cut < hex.length()).forEach(cut -> lower.add(hex.substring(0, cut)));
        Stream<String> base64 = Stream.of(Base64.getEncoder(), Base64.getUrlEncoder())
                .flatMap(encoder -> Stream.of(encoder, encoder.withoutPadding()))
                .map(encoder -> encoder.encodeToString(digest));
        return Stream.concat(lower.stream().flatMap(each -> Stream.of(each, each.toUpperCase(Locale.ROOT))), base64)
                .toList();
    }

    private static byte[] digest(String algorithm, String text) {
        try {
            return MessageDigest.getInstance(algorithm).digest(text.getBytes(UTF_8));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("This JDK lacks " + algorithm, e);
        }
    }
}
