package dev.windlass.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.text.Excerpts;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** Decodes the parts of a URL, as a query spells them. */
final class PercentEncoding {
    private PercentEncoding() {}

    /** Goes through bytes, because {@link URLDecoder} would replace bad UTF-8 and so name another account. */
    static String decode(String encoded) {
        if (encoded.indexOf('%') < 0 && encoded.indexOf('+') < 0) {
            return encoded;
        }
        try {
            return UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(decodeBytes(encoded).getBytes(ISO_8859_1)))
                    .toString();
        } catch (CharacterCodingException _) {
            throw malformed(encoded);
        }
    }

    /** Returns one character for each byte, as a header's text has. */
    static String decodeBytes(String encoded) {
        try {
            return URLDecoder.decode(new String(encoded.getBytes(UTF_8), ISO_8859_1), ISO_8859_1);
        } catch (IllegalArgumentException _) {
            throw malformed(encoded);
        }
    }

    private static Problem malformed(String encoded) {
        return Problem.badRequest(Excerpts.quote(encoded) + " is not percent-encoded UTF-8");
    }
}
