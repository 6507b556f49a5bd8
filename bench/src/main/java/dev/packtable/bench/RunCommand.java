package dev.packtable.bench;

import dev.packtable.bench.report.Report;
import dev.packtable.bench.scenario.Scenario;
import dev.packtable.bench.testbed.Settings;
import dev.packtable.bench.testbed.Testbed;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.process.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "run",
        description = {
            "Sets up packtable and tuned stock git on the same data, measures them alternately, and checks every answer.",
            "Needs Linux, git 2.44 or newer, lighttpd and a C compiler. Exits with 1 if a scenario fails; a missed goal is only reported."
        })
final class RunCommand implements Callable<Integer> {
    @Option(
            names = "--scenarios",
            split = ",",
            paramLabel = "NAME",
            showDefaultValue = picocli.CommandLine.Help.Visibility.NEVER,
            description = "Any of ${COMPLETION-CANDIDATES}. Default: those of the goal table.")
    private List<Scenario> scenarios = Scenario.GOAL_TABLE;

    @Mixin
    private final Settings settings = new Settings();

    @Override
    public Integer call() throws IOException {
        Report report = new Report(settings.createOutputDirectory());
        int failureCount = 0;
        try (Testbed testbed = new Testbed(settings, report)) {
            testbed.startHosts();
            for (Scenario scenario : scenarios) {
                Progress.log("scenario %s", scenario);
                try {
                    scenario.runScenario(testbed);
                } catch (IOException | WrongAnswerException e) {
                    LoggerFactory.getLogger(RunCommand.class).error("scenario {} failed", scenario, e);
                    report.addNote("FAILED: scenario " + scenario + ": " + e);
                    failureCount++;
                }
                report.writeMarkdown();
            }
        }
        System.out.print(Files.readString(report.writeMarkdown()));
        return failureCount == 0 ? 0 : 1;
    }
}
