package dev.packtable.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Allows what each of {@code policies} allows. See {@link PushRequest#concatenate}. */
record ConcatenatedPolicy(List<PushPolicy> policies) implements PushPolicy {
    @Override
    public Map<String, String> findRejections(PendingPush push) {
        Map<String, String> rejections = new HashMap<>();
        policies.forEach(policy -> rejections.putAll(policy.findRejections(push)));
        return rejections;
    }

    @Override
    public Optional<String> findDenial(String refName) {
        return policies.stream()
                .flatMap(policy -> policy.findDenial(refName).stream())
                .findFirst();
    }

    /** One of the pushes would have changed it alone. */
    @Override
    public boolean canChangeDefaultBranch() {
        return policies.stream().anyMatch(PushPolicy::canChangeDefaultBranch);
    }

    @Override
    public void checkAccess() {
        policies.forEach(PushPolicy::checkAccess);
    }

    @Override
    public boolean canReadPrivateSource() {
        return policies.stream().allMatch(PushPolicy::canReadPrivateSource);
    }
}
