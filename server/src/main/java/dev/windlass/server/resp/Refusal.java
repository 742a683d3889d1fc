package dev.windlass.server.resp;

import dev.windlass.server.http.Problem;

/** Why a connection has no room for a command. */
enum Refusal {
    NO_MEMORY(429, "This node's memory for reads is in use for now"),
    NO_TOKEN(401, "The caller has no token");

    final int status;
    private final String detail;

    Refusal(int status, String detail) {
        this.status = status;
        this.detail = detail;
    }

    Problem problem() {
        return new Problem(status, detail);
    }
}
