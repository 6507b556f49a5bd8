package dev.packtable.frontend.usage;

import dev.packtable.frontend.admission.RateLimits.Scope;
import java.math.BigDecimal;

/** The rate at which the whole cluster admits the requests of one subject, or for the repository with one ID. */
public record Limit(Scope scope, String key, double requestsPerSecond) {
    public String formatRate() {
        return BigDecimal.valueOf(requestsPerSecond).stripTrailingZeros().toPlainString();
    }
}
