package dev.windlass.cli.remote.operations;

import dev.windlass.cli.remote.RemoteCommand;
import dev.windlass.client.Token;
import dev.windlass.client.WindlassClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that manage a secured cluster's tokens. */
@Command(
        name = "token",
        description = "Create, list or revoke tokens.",
        subcommands = {TokenCommands.Create.class, TokenCommands.ListAll.class, TokenCommands.Revoke.class})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class TokenCommands {
    private TokenCommands() {}

    @Command(name = "create", description = "Create a token and print its secret, which cannot be shown again.")
    static final class Create extends RemoteCommand {
        @Parameters(paramLabel = "NAME", description = "Who will use it. The audit log shows this name.")
        private String name;

        @Option(
                names = "--roles",
                required = true,
                split = ",",
                paramLabel = "ROLE",
                description = "read, ingest or admin.")
        private List<String> roles;

        @Option(
                names = "--ttl",
                paramLabel = "D",
                description = "How long it is valid, such as 90d. Default: until it is revoked.")
        private @Nullable Duration ttl;

        @Override
        protected int run(WindlassClient client) {
            System.out.println(client.tokens().create(name, roles, ttl));
            return 0;
        }
    }

    @Command(name = "list", description = "Print each token's name, roles, time of creation and any expiry.")
    static final class ListAll extends RemoteCommand {
        @Override
        protected int run(WindlassClient client) {
            for (Token token : client.tokens().list()) {
                System.out.printf(
                        "%-24s %-18s %s%s%n",
                        token.name(),
                        String.join(",", token.roles()),
                        Instant.ofEpochMilli(token.createdAt()),
                        expiryOf(token));
            }
            return 0;
        }

        private static String expiryOf(Token token) {
            Long millis = token.expiresAt();
            if (millis == null) {
                return "";
            }
            return (millis > System.currentTimeMillis() ? "  expires " : "  expired ") + Instant.ofEpochMilli(millis);
        }
    }

    @Command(name = "revoke", description = "Revoke a token.")
    static final class Revoke extends RemoteCommand {
        @Parameters(paramLabel = "NAME")
        private String name;

        @Override
        protected int run(WindlassClient client) {
            long seconds = client.tokens().revoke(name).toSeconds();
            err().printf("Within %d s, no node will accept %s.%n", seconds, name);
            return 0;
        }
    }
}
