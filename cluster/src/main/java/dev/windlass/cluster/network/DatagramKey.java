package dev.windlass.cluster.network;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Seals or opens the datagrams that go beside one connection, with AES-GCM. The receiver makes a fresh key for each connection and hands it over there, so
 * it is as secret as that connection. A datagram is the key's id, a count that serves as the nonce, and the sealed bytes. It is for one thread.
 */
final class DatagramKey {
    /** An id, and then the key itself. */
    static final int BYTES = Long.BYTES + 32;

    private static final int HEAD_BYTES = 2 * Long.BYTES;
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BYTES = 16;
    static final int OVERHEAD_BYTES = HEAD_BYTES + TAG_BYTES;

    private static final SecureRandom RANDOM = new SecureRandom();

    private final long id;
    private final SecretKeySpec key;
    private final Cipher cipher;

    /** The highest count that has been sealed, or opened. */
    private long count;

    /** Bit i is set if the count i below the highest has been opened. */
    private long opened;

    DatagramKey(byte[] secret) {
        id = idOf(secret);
        key = new SecretKeySpec(secret, Long.BYTES, BYTES - Long.BYTES, "AES");
        try {
            cipher = Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every JDK has this cipher", e);
        }
    }

    static byte[] newSecret() {
        byte[] secret = new byte[BYTES];
        RANDOM.nextBytes(secret);
        return secret;
    }

    static long idOf(byte[] secretOrDatagram) {
        return ByteBuffer.wrap(secretOrDatagram).getLong();
    }

    byte[] seal(byte[] content, int length) {
        byte[] datagram = new byte[OVERHEAD_BYTES + length];
        ByteBuffer.wrap(datagram).putLong(id).putLong(++count);
        try {
            cipher.init(Cipher.ENCRYPT_MODE, key, nonceOf(datagram));
            cipher.doFinal(content, 0, length, datagram, HEAD_BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        return datagram;
    }

    /** Returns null for a datagram that is damaged or forged, that has come before, or that 64 others have overtaken. */
    byte @Nullable [] open(byte[] datagram, int length) {
        long ahead = ByteBuffer.wrap(datagram).getLong(Long.BYTES) - count;
        if (ahead <= -Long.SIZE || (ahead <= 0 && (opened >>> -ahead & 1) != 0)) {
            return null;
        }
        try {
            cipher.init(Cipher.DECRYPT_MODE, key, nonceOf(datagram));
            byte[] content = cipher.doFinal(datagram, HEAD_BYTES, length - HEAD_BYTES);
            if (ahead > 0) {
                opened = ahead < Long.SIZE ? opened << ahead : 0;
                count += ahead;
            }
            opened |= 1L << Math.max(0, -ahead);
            return content;
        } catch (AEADBadTagException _) {
            return null;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static GCMParameterSpec nonceOf(byte[] datagram) {
        return new GCMParameterSpec(Byte.SIZE * TAG_BYTES, datagram, HEAD_BYTES - NONCE_BYTES, NONCE_BYTES);
    }
}
