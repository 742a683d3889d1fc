package dev.windlass.server.security;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Makes all that a secured cluster needs. */
@Command(
        name = "credentials",
        description = {
            "Make a cluster's certificates and first tokens.",
            "Run again on the same DIR, it keeps the authority and the tokens, and renews the named hosts' certificates."
        },
        sortOptions = false)
@SuppressWarnings("NullAway.Init") // Picocli fills in the required options.
public final class CredentialsCommand implements Callable<Integer> {
    private static final int MAX_DAYS = 3_650;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "A folder of its own. Keep it secret.")
    private Path out;

    @Option(
            names = "--nodes",
            required = true,
            split = ",",
            paramLabel = "HOST[:PORT]",
            description = "The nodes, spelled as for 'windlass node'.")
    private List<NodeAddress> nodes;

    @Option(
            names = "--http-host",
            split = ",",
            paramLabel = "NAME",
            description = "Further names by which clients call the nodes, such as a load balancer's, or '' for none."
                    + " Default: those of the earlier certificates in DIR.")
    private @Nullable List<String> httpHosts;

    @Option(names = "--days", paramLabel = "N", description = "How long the certificates are valid. Default: 825.")
    private int days = Credentials.DEFAULT_DAYS;

    @Option(
            names = "--replace-token",
            split = ",",
            paramLabel = "read|ingest|admin",
            description = "Makes that first token anew. A node that starts with it revokes the old one.")
    private List<Role> replaced = new ArrayList<>();

    @Option(
            names = "--replace-authority",
            description =
                    "Makes the authority and all first tokens anew. Name all hosts, and stop all nodes before any gets its new folder.")
    private boolean replacesAuthority;

    @Override
    public Integer call() throws IOException {
        if (days < 1 || days > MAX_DAYS) {
            throw new CommandFailure("--days must be from 1 to " + MAX_DAYS);
        }
        Credentials credentials = new Credentials(out);
        List<String> hosts = nodes.stream()
                .filter(node -> !node.equals(NodeAddress.NONE))
                .map(NodeAddress::host)
                .distinct()
                .toList();
        List<String> sharedNames = httpHosts == null
                ? null
                : httpHosts.stream().filter(name -> !name.isEmpty()).toList();
        try {
            if (replacesAuthority) {
                credentials.replaceAll(hosts, sharedNames, Duration.ofDays(days));
            } else {
                credentials.issue(hosts, sharedNames, Duration.ofDays(days), replaced);
            }
        } catch (IllegalArgumentException e) {
            throw new CommandFailure(String.valueOf(e.getMessage()), e);
        }
        System.err.printf(
                """
                Made certificates for %d host(s), valid until %s.
                Copy %s to each HOST, and name it there with 'windlass node --credentials'.
                A client needs %s as WINDLASS_CA, and what one of the .token files beside it holds as WINDLASS_TOKEN.
                """,
                hosts.size(),
                LocalDate.now(ZoneOffset.UTC).plusDays(days),
                credentials.folderOf("HOST"),
                credentials.authorityFile());
        credentials
                .rolesWithoutFile()
                .forEach(role -> System.err.printf(
                        "%s.token is not there, and its token stays as it is. To replace it, give --replace-token %s.%n",
                        role, role));
        return 0;
    }
}
