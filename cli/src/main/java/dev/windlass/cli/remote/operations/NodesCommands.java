package dev.windlass.cli.remote.operations;

import static java.util.Objects.requireNonNullElse;

import dev.windlass.cli.remote.RemoteCommand;
import dev.windlass.client.NodeListing;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.engine.calls.ClusterStatus.NodeStatus;
import dev.windlass.text.CommandFailure;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change a running cluster's nodes. */
@Command(
        name = "nodes",
        description = "List, add, retire, replace or restart the nodes of a running cluster.",
        subcommands = {
            NodesCommands.ListAll.class,
            NodesCommands.Failures.class,
            NodesCommands.Add.class,
            NodesCommands.Retire.class,
            NodesCommands.Replace.class,
            NodesCommands.Cancel.class,
            NodesCommands.Restart.class,
            NodesCommands.Wait.class
        })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class NodesCommands {
    private static final Duration POLL = Duration.ofMillis(500);

    private NodesCommands() {}

    private static void throwUnlessPassing(WindlassException failure) {
        if (failure.status() != WindlassException.NO_ANSWER && failure.status() != HttpURLConnection.HTTP_UNAVAILABLE) {
            throw failure;
        }
    }

    abstract static class Waiting extends RemoteCommand {
        final NodeListing awaitSettled(WindlassClient client) throws InterruptedException {
            return await(client, NodeListing::settled);
        }

        /**
         * Polls the list of nodes until {@code done} holds. It waits out any outage, since the change of nodes may
         * itself cause one.
         */
        final NodeListing await(WindlassClient client, Predicate<NodeListing> done) throws InterruptedException {
            String said = "";
            while (true) {
                String waitingFor;
                try {
                    // The client learns the other nodes from this call, in case the node that it was given leaves.
                    client.recentStatus();
                    NodeListing listing = client.nodes().list();
                    if (done.test(listing)) {
                        return listing;
                    }
                    waitingFor = listing.waitingFor();
                } catch (WindlassException e) {
                    throwUnlessPassing(e);
                    waitingFor = "an answer from the cluster";
                }
                if (waitingFor != null && !waitingFor.equals(said)) {
                    err().println("Waiting for " + waitingFor);
                    said = waitingFor;
                }
                Thread.sleep(POLL);
            }
        }
    }

    abstract static class Step extends Waiting {
        /**
         * Frees the terminal during a step that may take hours, and makes the step no faster. It is off so that a
         * script does not take a machine away too soon. Turn it on if "nodes wait" follows. Nothing was measured. See
         * journal/decisions/cluster/changing-nodes.md.
         */
        @Option(names = "--no-wait", description = "Returns once the step is stored. The cluster goes on by itself.")
        private boolean noWait;

        abstract NodeListing announce(WindlassClient client);

        List<Integer> leavers() {
            return List.of();
        }

        @Override
        protected final int run(WindlassClient client) throws InterruptedException {
            client.recentStatus();
            NodeListing announced = announce(client);
            List<NodeListing.Node> expected = announced.inState("expected");
            for (NodeListing.Node node : expected) {
                err().printf(
                                "Node %d must now be started at %s, on an empty directory, with --id %d --nodes %s%n",
                                node.id(), node.address(), node.id(), announced.nodesOption());
            }
            NodeListing last = noWait ? announced : awaitSettled(client);
            boolean done = expected.stream()
                            .allMatch(node -> last.inState("member").stream()
                                    .anyMatch(member -> member.id() == node.id()
                                            && Objects.equals(member.address(), node.address())))
                    && last.inState("retired").stream()
                            .map(NodeListing.Node::id)
                            .toList()
                            .containsAll(leavers());
            if (!noWait && !done) {
                throw new CommandFailure("The step has been cancelled");
            }
            return print(last);
        }
    }

    @Command(
            name = "list",
            description = "Print each node's id, address, state and release, and what a step waits for.")
    static final class ListAll extends RemoteCommand {
        @Override
        protected int run(WindlassClient client) {
            return print(client.nodes().list());
        }
    }

    @Command(name = "failures", description = "Print the latest failures and planned stops, newest first.")
    static final class Failures extends RemoteCommand {
        @Override
        protected int run(WindlassClient client) {
            Status status = client.recentStatus();
            if (status.firstOpenWindow() == null) {
                throw new CommandFailure("The failures cannot be read now. " + status.blockedBy());
            }
            status.failures().stream().map(StatusCommand::describe).forEach(System.out::println);
            return 0;
        }
    }

    @Command(name = "add", description = "Give the next ids to new nodes, and wait until they work.")
    static final class Add extends Step {
        @Parameters(arity = "1..*", split = ",", paramLabel = "HOST[:PORT]")
        private List<String> addresses;

        @Override
        NodeListing announce(WindlassClient client) {
            return client.nodes().add(addresses);
        }
    }

    @Command(name = "retire", description = "Move nodes' partitions and copies away, until their disks are not needed.")
    static final class Retire extends Step {
        @Parameters(arity = "1..*", split = ",", paramLabel = "ID")
        private List<Integer> ids;

        @Override
        NodeListing announce(WindlassClient client) {
            return client.nodes().retire(ids);
        }

        @Override
        List<Integer> leavers() {
            return ids;
        }
    }

    @Command(name = "replace", description = "Give a node's id, vote and copies to a machine at another address.")
    static final class Replace extends Step {
        @Parameters(index = "0", paramLabel = "ID")
        private int id;

        @Parameters(index = "1", paramLabel = "HOST[:PORT]")
        private String address;

        @Override
        NodeListing announce(WindlassClient client) {
            return client.nodes().replace(id, address);
        }
    }

    @Command(name = "cancel", description = "Drop a step that has not begun, or a retirement that is not complete.")
    static final class Cancel extends RemoteCommand {
        @Override
        protected int run(WindlassClient client) {
            return print(client.nodes().cancel());
        }
    }

    @Command(name = "restart", description = "Have nodes exit in turn, for their supervisors to start them again.")
    static final class Restart extends Waiting {
        @Parameters(split = ",", paramLabel = "ID", description = "Default: all nodes.")
        private List<Integer> ids = new ArrayList<>();

        @Override
        protected int run(WindlassClient client) throws InterruptedException {
            client.recentStatus();
            NodeListing listing = await(client, Restart::mayGoOn);
            List<Integer> members =
                    listing.inState("member").stream().map(NodeListing.Node::id).toList();
            for (int id : ids.isEmpty() ? members : ids) {
                err().println("Restarting node " + id);
                NodeListing.Node node = listing.nodes().stream()
                        .filter(listed -> listed.id() == id)
                        .findFirst()
                        // For an unknown id, send the request anyway: the cluster's refusal will say why.
                        .orElse(new NodeListing.Node(id, null, false, "unknown", null, null));
                while (!isOrdered(client, node)) {
                    var _ = await(client, Restart::mayGoOn);
                    Thread.sleep(POLL);
                }
                listing = await(client, Restart::mayGoOn);
            }
            return print(listing);
        }

        /**
         * Asks a node to restart, and returns false if the cluster refuses for now. While a disk is full, the list
         * of nodes may not have shown the previous restart yet, and that one can take minutes.
         */
        private static boolean isOrdered(WindlassClient client, NodeListing.Node node) {
            try {
                client.nodes().restart(node);
                return true;
            } catch (WindlassException e) {
                throwUnlessPassing(e);
                return false;
            }
        }

        /**
         * Tells whether the next node may be restarted: the cluster has settled, or waits only for a full disk.
         * With no change of nodes under way, the listing names a full disk only if it waits for nothing else.
         */
        private static boolean mayGoOn(NodeListing listing) {
            return listing.settled()
                    || (listing.inState("expected").isEmpty()
                            && requireNonNullElse(listing.waitingFor(), "").endsWith(NodeStatus.DISK_FULL));
        }
    }

    @Command(name = "wait", description = "Wait until no step is left and the cluster is fully replicated.")
    static final class Wait extends Waiting {
        @Override
        protected int run(WindlassClient client) throws InterruptedException {
            return print(awaitSettled(client));
        }
    }

    private static int print(NodeListing listing) {
        for (NodeListing.Node node : listing.nodes()) {
            System.out.printf(
                    "%-5d %-24s %-15s %s%n",
                    node.id(),
                    requireNonNullElse(node.address(), "-"),
                    node.state() + (node.voter() ? ", voter" : ""),
                    requireNonNullElse(node.release(), "-"));
        }
        System.out.println(listing.settled() ? "Fully replicated" : "Waiting for " + listing.waitingFor());
        return 0;
    }
}
