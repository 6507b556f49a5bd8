package dev.packtable.frontend.protocol;

import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;

/** The two programs that a Git client can ask for. */
public enum GitService {
    UPLOAD_PACK("git-upload-pack"),
    RECEIVE_PACK("git-receive-pack");

    private final String programName;

    GitService(String programName) {
        this.programName = programName;
    }

    public static GitService fromProgramName(String programName) {
        for (GitService service : values()) {
            if (service.programName.equals(programName)) {
                return service;
            }
        }
        throw new ProblemException(Problem.FORBIDDEN, "the service must be git-upload-pack or git-receive-pack");
    }

    public String getProgramName() {
        return programName;
    }
}
