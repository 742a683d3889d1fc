package dev.windlass.server.security;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** One cluster's certificate authority. Whoever holds a certificate from it can be a node. */
record Authority(PrivateKey key, X509CertificateHolder certificate) {
    private static final Duration LIFETIME = Duration.ofDays(20 * 365);

    /** How far back a certificate's start is dated, to allow for machines whose clocks are behind. */
    private static final Duration BACKDATING = Duration.ofDays(1);

    private static final int SERIAL_BITS = 127;
    private static final SecureRandom RANDOM = new SecureRandom();

    static Authority create() throws IOException, GeneralSecurityException {
        KeyPair keys = newKeys();
        // Give each authority a random name, so that a client can trust several clusters.
        X500Name name = new X500Name("CN=Windlass cluster " + HexFormat.of().toHexDigits(RANDOM.nextInt()));
        X509v3CertificateBuilder draft = draft(name, name, keys.getPublic(), LIFETIME)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        return new Authority(keys.getPrivate(), sign(draft, keys.getPrivate()));
    }

    /** Reads what {@link #secretPem} wrote. */
    static Authority parse(String pem) throws IOException {
        try (PEMParser parser = new PEMParser(new StringReader(pem))) {
            if (parser.readObject() instanceof PrivateKeyInfo key
                    && parser.readObject() instanceof X509CertificateHolder certificate) {
                JcaPEMKeyConverter keys = new JcaPEMKeyConverter()
                        .setAlgorithmMapping(key.getPrivateKeyAlgorithm().getAlgorithm(), "EC");
                return new Authority(keys.getPrivateKey(key), certificate);
            }
            throw new IOException("The authority's file does not hold a private key and then a certificate");
        }
    }

    String publicPem() throws IOException {
        return pem(certificate);
    }

    String secretPem() throws IOException {
        return pem(new JcaPKCS8Generator(key, null), certificate);
    }

    /** Returns a new private key and its certificate as PEM, good for both ends of a connection. */
    String issue(List<String> hostNames, Duration lifetime) throws IOException, GeneralSecurityException {
        KeyPair keys = newKeys();
        GeneralName[] names = hostNames.stream()
                .map(name ->
                        new GeneralName(IPAddress.isValid(name) ? GeneralName.iPAddress : GeneralName.dNSName, name))
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X509v3CertificateBuilder draft = draft(
                        certificate.getSubject(), new X500Name("CN=Windlass node"), keys.getPublic(), lifetime)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils()
                                .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
        return pem(new JcaPKCS8Generator(keys.getPrivate(), null), sign(draft, key));
    }

    /** Leaves out the key. */
    @Override
    public String toString() {
        return certificate.getSubject().toString();
    }

    private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, PublicKey key, Duration lifetime)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        BigInteger serial = new BigInteger(SERIAL_BITS, RANDOM);
        return new JcaX509v3CertificateBuilder(
                        issuer, serial, Date.from(now.minus(BACKDATING)), Date.from(now.plus(lifetime)), subject, key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey key)
            throws GeneralSecurityException {
        try {
            return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static String pem(Object... parts) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            for (Object part : parts) {
                writer.writeObject(part);
            }
        }
        return text.toString();
    }
}
