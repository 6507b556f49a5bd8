package dev.packtable.chaos.record;

import com.fasterxml.jackson.annotation.JsonIgnore;

/**
 * A request and its response. All times of a history come from one monotonic clock.
 *
 * @param channel the front end and the protocol that carried the request
 */
public record Operation(int index, long startNanos, long endNanos, String channel, Request request, Response response) {
    public String parseFrontendId() {
        return channel.split(" ", 2)[0];
    }

    @JsonIgnore
    public boolean isClientRequest() {
        return request instanceof Request.OnRepository || request instanceof Request.ListRepositories;
    }

    /** Returns the latest time at which the request can take effect. */
    public long computeEffectDeadline() {
        return response.hasSucceeded() || !response.outcome().mayHaveEffect() ? endNanos : Long.MAX_VALUE;
    }
}
