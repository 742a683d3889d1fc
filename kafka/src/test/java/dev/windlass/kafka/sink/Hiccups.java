package dev.windlass.kafka.sink;

import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.metadata.authorizer.StandardAuthorizer;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.authorizer.AuthorizationResult;

/** Throws inside a real broker, which then answers the request with an unknown error. */
public final class Hiccups extends StandardAuthorizer {
    static final String SETTINGS = "super.users=User:ANONYMOUS\nauthorizer.class.name=" + Hiccups.class.getName();

    /** Nobody may read a topic whose name ends so. */
    static final String UNREADABLE = "-unreadable";

    /** Each fails one request of its kind. */
    static final Queue<ApiKeys> DUE = new ConcurrentLinkedQueue<>();

    @Override
    public List<AuthorizationResult> authorize(AuthorizableRequestContext request, List<Action> actions) {
        if (DUE.remove(ApiKeys.forId(request.requestType()))) {
            throw new IllegalStateException("A hiccup");
        }
        if (actions.stream()
                .anyMatch(action -> action.operation() == AclOperation.READ
                        && action.resourcePattern().name().endsWith(UNREADABLE))) {
            return Collections.nCopies(actions.size(), AuthorizationResult.DENIED);
        }
        return super.authorize(request, actions);
    }
}
