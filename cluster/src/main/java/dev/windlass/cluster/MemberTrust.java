package dev.windlass.cluster;

import java.security.cert.CertificateException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** Trusts a caller with a certificate from the cluster's authority, if its host has a node or is about to. */
public final class MemberTrust implements X509TrustManager {
    /** The names that every certificate has after its own host, for clients on the same machine. */
    public static final List<String> LOOPBACK_NAMES = List.of("localhost", "127.0.0.1");

    private final X509TrustManager authority;
    private final X509Certificate own;
    private volatile @Nullable KnownNodes known;

    MemberTrust(X509TrustManager authority, X509Certificate own) {
        this.authority = authority;
        this.own = own;
    }

    /** Returns the host names and addresses that a certificate is for. */
    public static List<String> hostNames(X509Certificate certificate) {
        try {
            Collection<List<?>> names = certificate.getSubjectAlternativeNames();
            return names == null
                    ? List.of()
                    : names.stream().map(name -> String.valueOf(name.get(1))).toList();
        } catch (CertificateParsingException e) {
            throw new IllegalArgumentException(e);
        }
    }

    /** Returns the names that a certificate has beside its own host's and the loopback's. */
    public static List<String> sharedNames(X509Certificate certificate) {
        return hostNames(certificate).stream()
                .skip(1)
                .filter(name -> !LOOPBACK_NAMES.contains(name))
                .toList();
    }

    /** Goes by a node's latest list from now on. Call it before any port is open. */
    public void follow(KnownNodes nodes) {
        known = nodes;
    }

    public boolean isMember(X509Certificate caller) {
        KnownNodes nodes = known;
        return nodes == null || hostOf(caller).equals(hostOf(own)) || nodes.hasNodeOn(hostOf(caller));
    }

    /** Returns the spellings of the host that a certificate was made for. Its further names are on every certificate, and prove nothing. */
    static List<String> hostOf(X509Certificate certificate) {
        List<String> first = hostNames(certificate).stream().limit(1).toList();
        return first.stream().anyMatch(LOOPBACK_NAMES::contains) ? LOOPBACK_NAMES : first;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        authority.checkClientTrusted(chain, authType);
        if (!isMember(chain[0])) {
            throw new CertificateException("Its certificate is for %s, which has left the cluster or has not joined it"
                    .formatted(String.join(" or ", hostOf(chain[0]))));
        }
    }

    /**
     * Accepts any server with a certificate from the authority, even one that has left the cluster, since it must still
     * be told so.
     */
    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        authority.checkServerTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authority.getAcceptedIssuers();
    }
}
