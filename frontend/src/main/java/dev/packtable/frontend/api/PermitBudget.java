package dev.packtable.frontend.api;

import dev.packtable.frontend.admission.AdmissionPermit;
import dev.packtable.frontend.request.ClientConnection;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.QueryBudget;

/** Charges a query to the admission permit of its request, and ends it when the client disconnects. */
record PermitBudget(AdmissionPermit permit, ClientConnection connection) implements QueryBudget {
    @Override
    public void reserveMemory(long byteCount) {
        permit.reserveMemory(Math.clamp(byteCount, 0, Integer.MAX_VALUE));
    }

    @Override
    public void checkCancelled() {
        if (!connection.isOpen()) {
            throw new ProblemException(Problem.CLIENT_DISCONNECTED, "the client disconnected");
        }
    }
}
