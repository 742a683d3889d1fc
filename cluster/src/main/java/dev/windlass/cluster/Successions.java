package dev.windlass.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.cluster.NodeList.Succession;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Lets a node with an old list tell its cluster's later voters from any other host with a certificate from the same
 * authority. One of the voters signs each change of them. See journal/decisions/security/signed-changes-of-voters.md.
 */
public record Successions(NodeTls tls, UUID cluster) {
    /** How many signed changes are kept. Each takes a kilobyte of the list. */
    private static final int KEPT = 64;

    private static final String ALGORITHM = "SHA256withECDSA";

    /** Returns the later list, with this node's signature on its voters if they have changed. */
    public NodeList sign(NodeList before, NodeList after) throws IOException {
        List<NodeAddress> voters = after.electorate().voters();
        if (voters.equals(before.electorate().voters())) {
            return after;
        }
        try {
            Signature signature = Signature.getInstance(ALGORITHM);
            signature.initSign(tls.keys().getPrivateKey(tls.keys().chooseServerAlias("EC", null, null)));
            signature.update(statement(before.electorate().voters(), after.version(), voters));
            Succession latest = new Succession(
                    after.version(),
                    voters,
                    Base64.getEncoder().encodeToString(tls.certificate().getEncoded()),
                    Base64.getEncoder().encodeToString(signature.sign()));
            return after.with(Stream.concat(before.successions().stream(), Stream.of(latest))
                    .skip(Math.max(0, before.successions().size() + 1 - KEPT))
                    .toList());
        } catch (GeneralSecurityException e) {
            throw new IOException("The change of the voters cannot be signed: " + e.getMessage(), e);
        }
    }

    /**
     * Tells whether an offered list proves that a caller has become a voter since the {@code known} list, by a chain of
     * changes that starts with a signature of that list's voters.
     */
    public boolean leadTo(X509Certificate caller, NodeList known, NodeList offered) {
        List<NodeAddress> voters = known.electorate().voters();
        int version = known.version();
        for (Succession next : offered.successions().stream().limit(KEPT).toList()) {
            if (next.version() > version && isSignedByOneOf(voters, next)) {
                voters = next.voters();
                version = next.version();
            }
        }
        return isAmong(voters, caller);
    }

    /**
     * Tells whether one of the voters has signed a change. The signature counts even if the signer's certificate has
     * expired since.
     */
    private boolean isSignedByOneOf(List<NodeAddress> voters, Succession next) {
        try {
            X509Certificate signer = (X509Certificate) CertificateFactory.getInstance("X.509")
                    .generateCertificate(
                            new ByteArrayInputStream(Base64.getDecoder().decode(next.certificate())));
            Signature signature = Signature.getInstance(ALGORITHM);
            signature.initVerify(signer);
            signature.update(statement(voters, next.version(), next.voters()));
            return isAmong(voters, signer)
                    && signature.verify(Base64.getDecoder().decode(next.signature()))
                    && Stream.of(tls.trust().getAcceptedIssuers()).anyMatch(authority -> hasIssued(authority, signer));
        } catch (GeneralSecurityException | IllegalArgumentException _) {
            return false;
        }
    }

    private static boolean hasIssued(X509Certificate authority, X509Certificate certificate) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    private byte[] statement(List<NodeAddress> before, int version, List<NodeAddress> after) {
        return String.join(
                        "\n",
                        "Windlass succession 1",
                        cluster.toString(),
                        NodeAddress.join(before, Port.BOOT_GATE),
                        Integer.toString(version),
                        NodeAddress.join(after, Port.BOOT_GATE))
                .getBytes(UTF_8);
    }

    private static boolean isAmong(List<NodeAddress> voters, X509Certificate certificate) {
        List<String> names = MemberTrust.hostOf(certificate);
        return voters.stream().anyMatch(voter -> names.stream().anyMatch(voter.host()::equalsIgnoreCase));
    }
}
