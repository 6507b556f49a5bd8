package dev.packtable.frontend.admission;

import dev.packtable.frontend.admission.RateLimits.Scope;
import dev.packtable.frontend.request.RequestUsage;
import org.jspecify.annotations.Nullable;

/** Counts one request once against each of its rate limits. Any thread may call {@link #isBlocked}. */
final class RateCharge {
    private final RateLimits limits;
    private final String subject;

    /** git sends credentials only after a 401, so an anonymous request counts once it has been allowed to read. */
    private final boolean isAnonymous;

    private boolean isSubjectCharged;
    private boolean isContinuation;
    private volatile boolean isWaived;
    private volatile @Nullable String repositoryId;

    RateCharge(RateLimits limits, String subject) {
        this.limits = limits;
        this.subject = subject;
        isAnonymous = subject.equals(RequestUsage.ANONYMOUS_SUBJECT);
    }

    void waive() {
        isWaived = true;
    }

    void chargeSubject(boolean isContinuation) {
        if (!isSubjectCharged && !isWaived) {
            isSubjectCharged = true;
            this.isContinuation = isContinuation;
            if (!isAnonymous) {
                limits.chargeRequest(Scope.SUBJECT, subject, isContinuation);
            }
        }
    }

    void chargeRepository(String id) {
        if (repositoryId == null && !isWaived) {
            repositoryId = id;
            if (isAnonymous) {
                limits.chargeRequest(Scope.SUBJECT, subject, isContinuation);
            }
            limits.chargeRequest(Scope.REPOSITORY, id, isContinuation);
        }
    }

    boolean isBlocked() {
        String id = repositoryId;
        return isSubjectBlocked() || (id != null && limits.isBlocked(Scope.REPOSITORY, id));
    }

    void throwIfBlocked() {
        String id = repositoryId;
        if (isSubjectBlocked()) {
            limits.chargeRequest(Scope.SUBJECT, subject, isContinuation);
        }
        if (id != null && limits.isBlocked(Scope.REPOSITORY, id)) {
            limits.chargeRequest(Scope.REPOSITORY, id, isContinuation);
        }
    }

    /** Makes the next command of an SSH connection count as another request. */
    void reset() {
        isSubjectCharged = false;
        repositoryId = null;
    }

    private boolean isSubjectBlocked() {
        return !isWaived && (!isAnonymous || repositoryId != null) && limits.isBlocked(Scope.SUBJECT, subject);
    }
}
