package dev.packtable.frontend.http;

import dev.packtable.frontend.request.Problem;
import io.netty.handler.codec.http.HttpResponseStatus;

/** An RFC 9457 problem document. */
public record ProblemJson(String title, int status, String detail) {
    public static ProblemJson from(Problem problem) {
        return new ProblemJson(
                HttpResponseStatus.valueOf(problem.status()).reasonPhrase(), problem.status(), problem.detail());
    }
}
