package dev.packtable.chaos.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Response;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpectationTest {
    @ParameterizedTest
    @CsvSource({
        "UNEXPECTED_ERROR, HTTP 403, OK",
        "OK, HTTP 403, UNEXPECTED_ERROR",
        "CONFLICT, HTTP 409, UNEXPECTED_ERROR",
        "UNEXPECTED_ERROR, HTTP 500, UNEXPECTED_ERROR",
        "REFUSED, HTTP 503, REFUSED"
    })
    void denial(Outcome outcome, String detail, Outcome expected) {
        Expectation denial = Expectation.expectDenial(Invariant.GRANTS_ENFORCED, "HTTP 403");
        assertThat(denial.checkResponse(Response.of(outcome, detail)).outcome()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"main topic, OK", "main, UNEXPECTED_ERROR", "main topic hidden, UNEXPECTED_ERROR"})
    void refNames(String names, Outcome expected) {
        Expectation refs = Expectation.expectRefs(Invariant.REF_RESTRICTIONS_ENFORCED, Set.of("main", "topic"));
        List<RefChange> changes = Stream.of(names.split(" ", -1))
                .map(name -> new RefChange(name, "a", "b"))
                .toList();
        Response listing =
                Response.ofRefs(changes.stream().collect(Collectors.toMap(RefChange::name, RefChange::newId)));
        assertThat(refs.checkResponse(listing).outcome()).isEqualTo(expected);
        assertThat(refs.checkResponse(Response.ofLog(List.of(changes))).outcome())
                .isEqualTo(expected);
    }
}
