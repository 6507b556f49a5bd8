package dev.packtable.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReportTest {
    private final Report report = new Report(Path.of("unused"));

    @Test
    void latencyIsJudgedAgainstTheFasterPeerVariant() {
        Stream.of(30.0, 10.0, 20.0)
                .forEach(value -> report.addValue("time", Goal.atMostTimesPeer(0.25), Report.SUBJECT, value));
        report.addValue("time", Report.PEER, 100);
        report.addValue("time", Report.CACHED_PEER, 40);

        assertThat(report.renderMarkdown()).contains("| time | 20 (10 to 30) | 100 | 40 | 0.5x | <= 0.25x peer | NO |");
    }

    @Test
    void throughputIsJudgedAgainstTheHigherPeerVariant() {
        report.addValue("rate", Goal.atLeastTimesPeer(4), Report.SUBJECT, 9);
        report.addValue("rate", Report.PEER, 1);
        report.addValue("rate", Report.CACHED_PEER, 2);

        assertThat(report.renderMarkdown()).contains("| 4.5x | >= 4x peer | yes |");
    }

    @Test
    void relativeGoalHasNoVerdictWithoutThePeer() {
        report.addValue("rate", Goal.atLeastTimesPeer(4), Report.SUBJECT, 9);

        assertThat(report.renderMarkdown()).doesNotContain("yes", "NO");
    }
}
